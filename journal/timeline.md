# Recording the timeline

**Problem.** `lifeline report` must work for any job afterwards, with bounded size and no O(N) load on one node.

| Option | Verdict |
|---|---|
| Every node appends to its own log | 2,000 writers on one file server, and files that grow with every node ever seen. |
| One node polls all, as `status` does | O(N) connections on that node. |
| **A wave over the existing aggregation tree** | Chosen: one request and one reply per node and sample. |

Events are not stored. A sample holds cumulative counts: joins are the last node id, crashes a counter in the view, and
leaves the rest. Dropping samples, or losing the recorder, therefore loses no event; it only shifts it to the next sample.
That makes thinning trivial. The price is that the report does not name the nodes, which the event log does.

A wave also carries the previous sample down the tree, so without a shared directory every node has the history since it
joined, at no further message. The interval grows with the recorder's age, up to 5 s, and its minimum with the
node count. A view change cancels a wave, and a crashed node blocks it until its eviction, so a sample shows the state after a
change, never during it.

The page is SVG written by the tool, with no script: 13 KB for a 28 s job with 75 membership changes.
