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
