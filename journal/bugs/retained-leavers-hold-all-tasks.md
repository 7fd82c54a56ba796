# Leavers hold all pending tasks for a second

**Found by** fresh seeds of c87a65d0: `random --keys --seed 41000746` and `random --tables --seed 41000757` failed with `idle cluster`, after 1.03 and 1.02 s.

**Cause, from the traces.** In both, the idleness begins with a notice and ends with the views that remove the leavers, one second later. Snapshots are slow in both jobs, so the leavers keep their primaries and their contents for the longest period that R31 allows.
They stay the primaries of their own task shards, which pass on no task meanwhile. That these shards had all pending tasks was inferred, and not logged.

**Not fixed.** The delay is at most 1 s for each notice, and R31 accepts it so that the last node of a reclaim need not write the whole job. The checker still reports it.
