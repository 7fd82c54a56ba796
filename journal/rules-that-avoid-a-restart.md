# Rules that seem to exist only to avoid a restart

## Problem

A restart is automatic, and takes back no reply. So the relays of replicas (R149 to R151, R154, R155, R160) and the leavers' rules R79, R92, R93 and R123 looked
obsolete. A rule may go if a job without a directory loses nothing that it keeps today, and if joiners still get work within 2 s when all nodes are replaced.

## Relays

Simulated, 20 seeds each, on the set-ups of `PartialPartition`. The jobs had a directory. One without it cannot resume, so it needs its first run to finish.

| Scenario | With all rules | Without R149 to R151, R154, R160 and the deferral of R155 | Without R93 and R160 |
|---|---|---|---|
| Three of seven nodes cannot reach three others for 120 s: a reply within 8 s | 20 | 20 | |
| Three of nine cannot reach five: a reply within 8 s; within 108 s | 20; 20 | 6; 11 | |
| Five of six leave, and the sixth cannot reach one of them: the run finishes | 20 | 7 | 20 |
| Five of seven leave, and the others cannot reach two of them: it finishes; else it has a final snapshot | 8; 12 | 9; 6 | 6; 14 |
| All five leave, and two joiners cannot reach three of them: a final snapshot | 20 | 8 | 20 |
| All seven leave during the partition of the first row: a final snapshot | 20 | 3 | 20 |

The guess was that a stalled shard restarts the job after the recovery timeout. It does not: none of the nine stalled seeds restarted. The evicted replicas return at once
through the node that reaches both sides, and each return restarts that timeout. A deletion therefore needs a new rule for the restart, and a job without a directory
would still lose the runs of the third row. **The relays stay.** The rules were switched off together, so the table does not give the gain of each.

## A final snapshot that always ends its run

Without R79 and R123, a replacement has to wait for the final snapshot, and then to load it. Simulated, 10 seeds each: four nodes get their notice, and a joiner starts 0.1 s later.

| Write time of one node's shard | Until the joiner is busy, with R79 | Until the final snapshot is saved, a lower bound without R79 |
|---|---|---|
| 0.2 s | 1 to 3 ms | 0.15 to 0.20 s |
| 1 s | 1 to 2 ms | 1.15 to 1.51 s |
| 3 s | 1 to 2 ms | 3.66 to 4.70 s |

The last row misses the 2 s before any load. **R79 and R123 stay.**

## The others

- **R92 stays,** by reading. It is one condition, and lets a job without a directory survive if its evicted replicas return between 75% and 95% of the notice.
- **R93 and R160** only protect a final snapshot, which a job without a directory lacks. In the table, their deletion loses no final snapshot, and two fewer runs of the fourth row finish.
  The table lacks the set-ups for which they were written, though. Without R93, `R93EarlierLeaverDoesNotEndTheFinalSnapshotOfTheOthers` has no final snapshot in 3 of 3 seeds.
  Without R160, `R160LeaverWithoutReplicasRemainsAsARelay` has none in 18 of 60 seeds, and with it in 0 of 60. Its four fixed seeds had all passed, which hid that.
  Each deletion would trade about 25 lines for a broken promise. **Both stay.**

## Not tried

A message for a silent peer could travel through a node that reaches both, as keys do in a large job. That would mask broken links for all layers, and could replace the relays, R4, R50 and R96.
