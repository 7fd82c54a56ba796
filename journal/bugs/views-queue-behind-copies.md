# Views queued behind the copies of a handover

**Found by.** A model that tested R99.

**Symptom.** Six of eight nodes left with 40 MiB on links of 12 to 13 Mbit/s. All leavers exited 0 in 8 of 29 runs with R99, and in 17 of 29 without it. Views were 5 to 8 s apart.

**Cause.** Views took the data lane, behind up to 4 MiB of copy pieces, and each further copy needs a view. R99 made that more likely, since a leaver that sends copies now stays the coordinator.

**Fix.** While a shard of at least 1 MiB has a learner, views take the control lane (R53). No rule depends on the order of the two lanes.

**First version.** All views below 1 MiB took the control lane, where a large one would delay heartbeats. That also changed the timing of every seed. The set-up of several scenarios then failed, and
seed 153 with `--overlaps` showed [an older bug](departed-joiner-beside-silent-backups.md).

**Measured.** In simulation, six of eight nodes left with 32 MiB on links of 1 to 2 MB/s. Of 45 runs, all leavers exited 0 in:

| | Data lane | First version | Fix |
|---|---|---|---|
| Without R99 | 34 | 37 | Not run |
| With R99 | 33 | 38 | 40 |

The runs on real processes were not repeated with this fix. In the same model's own trial of the control lane, 8 of 15 runs were clean, against 5 of 15.

**Test.** `LastCopy.R53ViewsOfALeavingCoordinatorOvertakeItsCopies`
