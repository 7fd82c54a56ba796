# A slow `combine` of a small result evicted healthy nodes

## How it showed

A model that tested e13a3b1 found it. A `combine` of 300 ms on a result of 100 kB caused 11 evictions.

## Cause

The network thread merged results below 256 KiB itself.

## Fix

R106: it passes every merge, encoding and destruction of a result to the thread pool, also the maps of a checkpoint. Only registers of
numbers have inline arithmetic, since another type has the user's operators. `UserCodeScope` asserts the rule.

Each handover of work makes a delta, so a short job with such a `combine` still took 60 to 100 s for 1 s of tasks, until [R144](slow-combine-with-many-workers.md).
[The backlog](slow-combine-backlog.md) of a long job is bounded.

## Cost

One thread switch per checkpoint on each replica, and one per result in the last wave of a round.

## Test

`test_slow_combine_of_a_small_result_evicts_no_node` and `UserCodeScope.ThrowsOnTheNetworkThread`.
`test_network_thread_calls_no_function_of_a_user_type` also covers constructors, destructors and serializers, which may run outside any scope. It found no violation.
