# Many instances in one job

## Problem

A parameter study has hundreds of instances of very uneven difficulty. One job for each wastes the cluster on the easy ones. One search over all of them needed 68 lines of pruning by hand,
kept 16 cores 85% busy, and showed no result before the last. Each instance should have its own result, incumbent and bound, exactly once, a second after its last task.

## Where the instances live

| Option | Outcome |
|---|---|
| A phase for each instance | Not built: a view for each, and no two at a time. |
| A search template that wraps the user's | Not built: every program would compile its search twice. |
| A type-erased program that holds one `Program` for each line | Chosen. It adds one virtual call for each batch, and only with `--instances`. |

A joiner learns the problem from its job, so the choice is made in `load_problem`, by a signature before the list.

## When an instance has ended

| Option | Outcome |
|---|---|
| A record for each instance in an object shard, to which credit returns as deferred updates, and which releases a reporting task | A model held for 10,000 seeds, without speculation or snapshots. Not built: it needs a path from object shards to task shards, and new conditions for idleness. |
| Credit in the job's result, halved at each split | A report reads the shards at different times, so it can see all credit and miss an earlier partial result. Each publication would have to carry credit, whose exponent then grows without limit. |
| Random tokens in the job's result | Chosen. |

Each chunk has a token of 128 bits. A publication adds those that it creates, and subtracts the one that it consumes, together with its partial result. The sum cancels the root's token only
for the complete set of publications, each counted once, so no consistent cut is needed. Tokens commit, move and roll back as any result does, and the waves of the
[proven bound](proven-bound.md) already collect committed results. The only change to a message is that a wave names the instances that are stored, so that it carries only news.

Keeping one sum for each bound gives the instance's proven bound too: every missing publication descends from a chunk whose token is not cancelled. The sums of different shards cancel only in a report,
so bounds are rounded to 10 bits of their distance from the first. Otherwise floating-point bounds would leave an entry for each steal.

## The file

The solution file is exact, but has gaps while it grows, and a restart takes back its lines. A lock would let a paused writer block the others. Replacing the whole file lets a late writer take back lines.
So each append is first decided by the exclusive creation of a numbered file, and any writer then copies it to its fixed offset. The price is up to four small files per second in which an instance ends.

## Easy instances

An instance that has not left its worker keeps its records there, and its worker runs `report`. It therefore costs no message and no second `make_search`. No steal splits it in its first 20 ms.
A worker holds one instance at a time, and publishes after each, so a long task hides neither a finished instance nor a waiting one. 10^5 instances of 8 tasks still take only 1.8 s.

## Priorities

The first version kept the priorities of each instance's chunks. Prioritized chunks precede all others, so one instance with long tasks took all six workers of a test, and two easy ones had not ended after 60 s.
Putting waiting instances first would start all of them at once. Priorities by an instance's age go stale in the pool. So there are none, and each worker continues with its own chunks.
`golomb_ruler 12` on 4 × 2 then had 110 to 144 M tasks as an instance, against 125 to 138 M as a job. A search that depends more on its order may lose more.

## Static variables

A `make_search` that stores its problem in static variables would give wrong results for all but one instance. The check of a job takes milliseconds, and cannot tell its writes from those of running tasks.
Verifying only the first and the last line missed any other.

| Option | Outcome |
|---|---|
| Compare around each `make_search` during the job | Not built. A task's counter would refuse the job by timing, and other instances could store wrong lines before the refusal. |
| **Each node runs `make_search` for all lines before it joins, and compares after each** | Chosen. The symbols are read once. 10^5 instances of 3 tasks take 2.7 to 3.0 s on 2 × 2 workers of a loaded host. |

A slow `make_search` would delay every joiner, so after 10 s of CPU time the job is refused with the declaration that skips the verification. The solvers have it.
Python has one set of methods in each process, and selects them again whenever it changes the instance.
