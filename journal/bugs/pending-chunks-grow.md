# The pending chunks of a blocking `Bag` grow under churn (open)

- **Found by.** A model that checked the promises of e13a3b1: one node grew by 4.3 MiB in 50 s.
- **Cause.** Each joiner starts new depth-first paths, and leaves before it ends them ([memory.md](../memory.md)).
- **On real processes,** the growth ended. A binary tree of height 30 ran in a `Bag` without `split_top`, with two blocking calls in each task of 1 ms. Of 8 nodes with 3 workers,
  one was replaced every 0.5 s. The two nodes that stayed had these resident MiB, in one run on a loaded host:

  | Replacements | 0 | 120 | 240 | 360 | 600 | 840 | 1,200 |
  |---|---|---|---|---|---|---|---|
  | Founder | 18.9 | 24.6 | 27.6 | 30.1 | 32.2 | 31.5 | 31.7 |
  | Other | 17.5 | 24.6 | 27.2 | 28.6 | 31.4 | 32.4 | 32.0 |

- **In the model** of `chunk_pool_test.cpp`, 48 threads per node stay below 16,000 chunks for 4,000 replacements, however short a node's life. With 3 threads that run 16 tasks each
  in a node's mean life, the chunks grow: 3,987, 9,467 and 20,929 after 300, 1,000 and 3,000 replacements.
- **Attempt.** With `split_top`, a leaver merges its chunks, and the same search stayed at 21 to 26 MiB for 240 replacements, against 27 to 37. Merging every kind of bag
  is not safe, since the runtime has so far merged most bags only into an empty one. It would also only shrink each pending task. Running the deepest chunk first needs a
  new field in messages and snapshots.
- **Test.** `ChunkPool.PendingChunksStayBoundedIfNodesRunFewTasks`, an expected failure
