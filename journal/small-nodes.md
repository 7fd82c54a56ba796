# Nodes with little memory

**Problem.** Placement counted replicas, not bytes. Three joiners with 100 MiB each were killed for memory, which failed a healthy job as `task_crashed`.

| Option, compared by reasoning | Verdict |
|---|---|
| Shares in proportion to the limits, without sizes | Small nodes still get replicas when a set of three needs them. |
| A node refuses replicas when it is nearly full | Copies arrive at a gigabyte per second, and a view is too late. |
| Sizes as soft state of the coordinator | A successor places without them. |
| **Sizes in the view, reported by the primaries** | Chosen. |

A size is reported when it has grown by an eighth or halved, and by 256 KiB for an object shard or 8 MiB for a task shard; less while a member is small. With the lower
threshold for task shards too, a simulated job with large tasks had a view every half second. A new size keeps the shard's version, so it voids no promotion.
The size of a partial result is that of its largest merged encoding, which is too low for a map that grows in small steps.

A shard that fits on no further node has fewer replicas. An existing replica is dropped without a replacement only to save a node of at most half the size of another
replica. Among equal nodes that would silently trade redundancy for a little more time.

A shard can still outgrow a node before the view knows. Such a node sends no memory alert if other shards fill a sixteenth of its limit and a larger member exists. An eighth
failed the test once, with an alert of 0.2 s; I inferred that log entries and messages of a growing replica exceed its size. Without the condition on a larger member, a table
that outgrows the whole cluster would restart the job forever.

With control groups of 100 MiB and a table of 500 MB, three joiners peaked at 75 to 84 MiB. The same run on version 0.1.0 killed no node within 25 s, so it does not
reproduce the original failure; `test_memory.py` has the directed cases.
