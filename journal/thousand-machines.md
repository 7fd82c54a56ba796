# Every kind of search on 1,000 machines

## The question

Only bushy trees and one clique search have run on 1,000 machines, on a build that sent every report to the coordinator. Since then the job has gained a congestion
window, two-hop routing, a client log, and snapshots through the one member that has the directory. One host cannot give 1,000 nodes a core each, and the
simulator has underestimated 200 machines by up to half. So:

1. Do the five promises hold at 1,000 nodes, under churn, bursts of 200, a relocation, a crash at 10^12 tasks, a partition, the loss of a rack and a power loss?
2. Do a closure, a search with many rounds and a branch-and-bound stay exact there under churn, without an eviction of a healthy node?

The customer asked for this size, so no smaller cluster answers it. The plan is `benchmarks/elasticity/make_plan.py 1000`, rehearsed on 16 network namespaces.
Its search with a lookup table is left out, because it has not yet finished on 200 machines.

No more than 500 machines were available, so the plan ran at that size, with the same work for each machine and the same bursts of 200.
