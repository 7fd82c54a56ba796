# A closure on 200 machines

## The question

On release 0.3.0, a `spawn_unique` closure on 200 machines evicted healthy nodes 1,199 times in 80 s, and never finished. With the congestion window and the
congestion-aware lease, 64 nodes on limited links of one host finish without an eviction. One host cannot run 200 nodes with a core each, nor charge each of them
250 µs for a packet. So:

1. Does the closure finish on 200 machines without an eviction, statically and with churn, and what limits its rate?
2. How many connections does a search with accumulators open, and what does it cost against a bushy tree?

200 two-core machines are the smallest cluster on which the collapse was complete.
