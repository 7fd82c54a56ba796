# The founder outgrew its memory limit when its pacing ended

## Who found it

A model that ran `test_table_that_is_filled_at_full_speed_fits_while_nodes_join` repeatedly on a loaded host. The bug was never released.

## How it showed

With 12 nodes of 200 MiB, the largest peak was 130 to 347 MiB in 20 runs, against 134 to 197 MiB before R59. With all nodes on two loaded
CPUs, the founder exceeded 200 MiB in 12 of 32 runs.

## Cause

R107 paces a node while it has over twice its share of the object *replicas*, here 32. Since R59, a shard completes one move before the
next, so the founder reached that count while it was still the *primary* of about 28 of the 64 shards. It then executed the backlog of all
nodes at once, and grew by up to 130 MiB within 0.2 s. Nothing bounded the uncommitted updates of a primary by its memory.

## Fix

`HomeService` applies two limits to requests of 4 KiB or more, with or without pacing:

- While the uncommitted entries of the node's object shards exceed a 32nd of its memory limit, and 4 MiB, an update waits for the earlier
  ones of its own shard. It never waits for another shard, whose backup may be silent.
- The queue accepts them up to four times that size, beside the held requests of clients (R140). Senders repeat the others.

Placement is unchanged.

## Options tried

All nodes ran on two CPUs of a host with a load of about 300.

| Change | Runs | Largest peak, MiB |
|---|---|---|
| None | 32 | 134 to 310 |
| Only the limit of the queue. The first guess, that repeated requests filled it, was wrong. | 20 | 138 to 325 |
| Owners move although a shard has learners, which undoes a part of R59 | 4 | 149 to 177 |
| The same, and primaries move too | 8 | 104 to 226 |
| Both limits, and an update also waits for other shards | 8 | 128 to 172 |
| Both limits (chosen) | 20 | 128 to 181 |

## Cost

A node at its limit executes one large request at a time for each shard. With 4 GiB, the limit is 128 MiB of uncommitted updates.

A later build ran alternately with and without both limits: 12 nodes of 4 workers stored 2,400 values of 100 KB, beginning on one node. The host's load rose from 40 to 110 meanwhile, so only a large
effect would have shown, and none did.

| Memory limit | Seconds with the limits | Without | Largest peak with them, MiB | Without |
|---|---|---|---|---|
| 300 MiB | 24.4, 27.1, 11.0 | 26.0, 15.9, 21.6 | 218 to 232 | 292 to 391 |
| 4 GiB | 15.5, 13.8 | 14.0 | 631 and 682 | 563 |

## Test

`ObjectMemory.R107UncommittedUpdatesFollowTheMemoryLimit`. Without the fix, a simulated primary of 200 MiB has 32 MiB of uncommitted updates.
