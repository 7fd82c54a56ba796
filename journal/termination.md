# Termination: waves that wait, and phases

## Waves

Polling waves cost every node a message per interval for six hours, and add half an interval to the time from the last
task to done. Instead a node holds its answer until its children have answered and its own shards are idle. A busy
cluster sends only one retry per lease on each tree edge. At the end, the wave in progress completes with old
counters and two more follow: two and a half round trips through the tree.

Results travel only in a wave that follows a balanced one, since no other can be the last.

The tree is the binomial tree inside the hypercube of lifelines, so it opens no connections of its own. Its depth is
log2 N against log8 N for a wide tree, but a new connection costs about 15 round trips, and a wide tree would need new
ones after every change.

## The result is in the view

The result is part of the delta that ends the run. Paxos stores it at a majority before anyone learns that the job is
done (R1), and every node can print it. The cost is that a large result is sent to every node.

## Root tasks

The starting design records a round's root tasks in a view. Here the root is an empty chunk that the primary of shard 0
adds once per phase, and shard 0 is not idle before that (R9). A worker expands it, so no user code that creates tasks
runs on the network thread. Rounds need nothing more from the protocol than a sequence of phases with an input each.

## Short rounds

A message trace of a round as 4 × 4 showed no timer: about 17 hops of 60 to 80 µs per phase. Two parts were
unnecessary in a phase that stays on one node. Its last checkpoint waited for two refused steals (0.2 ms), and is now
immediate. Its second wave (0.3 ms) is gone, because the previous phase's final counters serve as a first wave.

| 300 rounds of 1,000 tasks, three alternating runs | Before | Both changes |
|---|---|---|
| 4 × 4 | 0.84–0.96 s | 0.68–0.79 s |
| 16 × 1 | 1.21–1.48 s | 0.96–1.09 s |

They were not timed apart, and the second build has other changes too. Running `set_up_next_round` on the coordinator
would halve the phases and keep the result out of the view. It was rejected because set-up code is promised a worker.

A one-task job exited 28 to 31 ms after its task in every run as 16 × 1 and in half of them as 4 × 4: a joiner whose
contact had exited read the directory only after 20 ms. It now reads at once, and the exit takes 5 to 10 ms.
