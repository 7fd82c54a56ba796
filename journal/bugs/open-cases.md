# Open bugs with an expected failure

**Found by** models that tested release 0.4.0. No fix has been tried for any of them.

Each test passes with `LIFELINE_OMIT_TRIGGERS=1`. Those marked heavy need about eight CPUs or gigabytes of memory, and run only with `LIFELINE_HEAVY_TESTS=1`.
Only the tests without a race or a time bound are strict. The others also pass when their bug does not show.

## Lost data

| Trigger and symptom | Cause | Test |
|---|---|---|
| A Python module calls `logging.basicConfig(filemode="w")` at its top level. The caller's log loses its earlier lines. | Each node imports the module. | `test_import_on_a_node_keeps_the_log_of_the_caller` |

## Delays and costs

| Trigger and symptom | Cause | Test |
|---|---|---|
| In a worker process, and so in Python, a long task follows tasks that have called `add`. Reads lack those updates until the long task ends, beyond 10 s. | `ProxyBag` cannot be inspected, so `publish_if_in_long_task` publishes nothing. | `test_adds_before_a_long_task_of_a_worker_process_are_visible_within_10_s` |

## Overload

| Trigger and symptom | Cause | Test |
|---|---|---|
| A short closure in which one node is stopped for 93% of the time, and the others for 60%. It takes twice as long as without that node. | Not traced. With CPU quotas instead of stops, the node's share is [reduced](slow-node-keeps-its-keys.md). | `test_further_slow_node_does_not_slow_a_closure` (heavy) |

## What the tests do not show

- The closure test throttles its nodes with SIGSTOP instead of CPU quotas. On a loaded machine, it showed a slowdown of only 1.7, against its limit of 1.6.
- The test of the table's readers showed its bug in one of two runs: the one that was confined to eight CPUs.
