# The parallel restore

## Problem

The founder of a run loaded every shard. The largest snapshot that could be resumed was about 40% of one node's memory, and a histogram of 16 MB on 2,000 nodes
was a 32 GB restore in one process.

## Design (R22)

The first view lists the shards as unloaded, with no replicas. A view names a loader for each. The loader reads and reports it, and the next view makes it the only replica.
That is the path by which a frozen replica revives a shard (R12), so backups, routing, termination and deletion needed no change: all of them already wait for a shard without
a primary.

The first idea kept a loaded shard in the loader's own state until that view. If the node is fenced before it sees the view, R12 later revives the shard from a process that has
no replica, and it starts empty. So a loaded shard goes into the process's replica store before it is reported. The checker `durability` caught the related mistake, in which a view
between the load and the promotion erased it.

## Who loads what

| Option | Verdict |
|---|---|
| Wait until the expected nodes have joined | The job does not know how many will come. |
| Assign everything at once | The founder is alone in the first view, and would get all that fits. |
| A node gets another shard while it has less than 8 MiB left to read | Chosen. First arrivals take only what they can read before the others join, without a timer. |

A joiner takes an unloaded task shard as its own. Otherwise the shard would retire, and its result would move to the first arrivals.

Nothing is loaded until three quarters of the members' memory hold all replicas of all object shards. A partial load would run tasks that block on unloaded objects and cannot be saved. Task
shards count one by one, because surplus ones merge their results, and 2,000 histograms then need the room of a few.

The size of a shard is its section, plus 90 bytes for each object. That is an estimate. It is too low for results whose containers are much larger than their encoding.

That rule refused what a run had held: three nodes of 265 MB ran a job at a peak of 234 MB, and then waited for 879 MB to resume it.

| Option, compared by reasoning | Verdict |
|---|---|
| Require room for one replica | A single node at 85% of its limit still fails, and a job on too few nodes silently loses its redundancy. |
| Require no margin | The estimate omits the process itself, so a restore could die for ever instead of waiting. |
| Scale the estimates down to the old limits | Placement would add backups that do not fit. |
| **The manifest records the sum and the maximum of the members' limits, and 15/16 of both always suffice** | Chosen. A limit is measured at each start, hence the tolerance. |

## Placement by bytes

Placement balanced counts of replicas, and tolerated twice the mean. With a snapshot of 858 MB on 48 nodes, one node peaked at 185 MB, against a mean of 77 MB. That would not
have fitted on 24 nodes. Now a member above half of its limit gets a replica only if no other has more room, and passes replicas on while that gains 1/32 of a limit. Below half, placement is as before.

That first version could move replicas for ever. In three of five restores onto 24 nodes it made thousands of views, and memory rose to a mean of 300 MB. A move drops the fullest replica at its end, and
a node that is itself passing replicas on looks fuller than it will be, so it lost the replica that had just arrived. A unit test whose copies complete in random order found that in 4 of 30 seeds; with all
copies completing together it never happens. One move per node at a time ended it, but took 37 views instead of under 20 to empty small nodes. So only moves to a node that is itself above half wait for each
other. With that, 1,500 seeds settle.

## Damage that is found late

The founder checks the manifest and the file sizes. A loader that finds a wrong checksum creates `suspect-I` and ends the run. The next founder reads the suspect shards, and so decides
as it would have with the whole snapshot.

| Option | Verdict |
|---|---|
| Mark the snapshot as damaged | A transfer that was merely incomplete would condemn it for good. |
| The founder checks small snapshots completely | A second path, and the first would then run only at sizes that no test has. |
| Mark the shard as suspect | Chosen. If the mark exists already, the founder has found the shard intact, so the job suspends instead of restarting for ever. |

A snapshot of version 1 has no sizes, and fitted on one node. Its founder still reads all of it, one shard at a time.

## Measurements

`measure_snapshots.py restore`: 860 MB from 48 nodes, onto nodes with a limit of 200 MB that read 20 MB/s each. Six nodes wait, and say that they need 3.5 GB. The host's load average was above 60
on 32 cores. Times count from the founding, which follows a kill by 3 to 5 s: that is the wait for a sign of the previous run.

| Nodes | Parallel read time, s | First task, s | All loaded, s | Highest peak memory, MB |
|---|---|---|---|---|
| 48 | 0.9 | 0.11; 0.34 | 2.4; 3.8 | 118; 111 |
| 24 | 1.8 | 0.07; 0.15 | 2.9; 3.2 | 143; 141 |

Only the resumed runs have the memory limit. The first run fills its table while its nodes join, and without a limit one of them peaked at 220 to 940 MB. With the limit, one run peaked at 249 MB against a mean of 94 MB, so a fill at full speed can outrun placement. The cause: the object shards are created while the founder is alone. It stays
primary of all 64, and the first joiners become their backups, for the 1 to 1.5 s that the learners need while the table grows by 600 MB/s. In four runs with the limit, the founder peaked at 580 to 926 MB, and those joiners at up to 249.
At 482 MB, the founder's replicas had 218 MB; I infer that most of the rest were the queued requests of 47 nodes. With 24 members before the first task, the peak was 128 MB. Nothing slows the writers of a shard whose holder is
full, and that was not changed.

The last load is later than the parallel read time because 64 object shards do not divide evenly: an owner may have three or four.
