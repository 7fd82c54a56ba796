# Changes of membership on saturated machines

## Question

On 500 machines, tables and closures finish with a change every 10 s. On one host with CPU quotas, leavers still miss their notice, and an earlier commit evicted three healthy nodes of 300 with a change every 5 s. One host cannot show the cost of a real packet.

Does a search on 300 saturated one-core machines lose its run, evict a healthy node or kill a leaver if it starts on one node, gets 200 joiners at once, or has a change every 5 s beside pauses and crashes? `benchmarks/full_size/make_overload_plan.py` has the runs.
