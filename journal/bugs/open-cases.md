# Open bugs with an expected failure

**Found by** models that tested release 0.4.0. No fix has been tried for any of them.

Each test passes with `LIFELINE_OMIT_TRIGGERS=1`. Those marked heavy need about eight CPUs or gigabytes of memory, and run only with `LIFELINE_HEAVY_TESTS=1`.
Only the tests without a race or a time bound are strict. The others also pass when their bug does not show.

## The job or an instance fails

| Trigger and symptom | Cause | Test |
|---|---|---|

## A valid input is refused, or a report is incomplete

| Trigger and symptom | Cause | Test |
|---|---|---|
| A job with `--hosts` resumes under a new build. Each machine but the first refuses the build, and `lifeline restart --accept-build` refuses its directory. | Each launcher records the build in its own directory, and `reopen_job` needs a run there. | `test_hosts_job_resumes_with_an_accepted_build_on_every_machine` |
| `printf %q` writes a file name outside ASCII into an instance file, in the C locale. The job exits 2, because it finds no such file. | `take_word` does not know the quoting `$'...'`. | `test_documented_instance_loop_accepts_a_file_name_outside_ascii` |
| The file system has no hard links between directories, like BeeGFS before 7.4. About every third snapshot of a job with large unchanged objects fails. | `link_base_files` links from an earlier snapshot's directory, and reuse is tried again after each failure. | `test_snapshots_need_no_hard_link_between_directories` |
| `lifeline status` after a kill of all nodes. It says only that no member answers, and not what is saved. | `print_status` lets `MembersExitedError` pass without `describe_saved_work`. | `test_status_names_the_saved_work_after_a_kill_of_all_nodes` |

## Delays and costs

| Trigger and symptom | Cause | Test |
|---|---|---|
| A monitor's mount of the job directory hangs, and the members are silent for 50 ms during a read. The monitor neither replies nor times out while the mount hangs. | `ObjectConnection::check_silence` rereads the directory on the thread of the connection. | `test_monitor_replies_while_its_job_directory_hangs` |
| In a worker process, and so in Python, a long task follows tasks that have called `add`. Reads lack those updates until the long task ends, beyond 10 s. | `ProxyBag` cannot be inspected, so `publish_if_in_long_task` publishes nothing. | `test_adds_before_a_long_task_of_a_worker_process_are_visible_within_10_s` |

## Overload

| Trigger and symptom | Cause | Test |
|---|---|---|
| Churn while tasks fill a table on nodes with little CPU time. Leavers miss their notice, which counts as a crash. | Each leaver waits for copies of 1 to 2.5 MB, which share 0.04 CPUs with the table's requests ([details](table-load-starves-leavers.md)). | `test_leavers_keep_their_notice_while_a_table_fills_on_little_cpu_time` (heavy) |
| A short closure in which one node is stopped for 93% of the time, and the others for 60%. It takes twice as long as without that node. | Not traced. With CPU quotas instead of stops, the node's share is [reduced](slow-node-keeps-its-keys.md). | `test_further_slow_node_does_not_slow_a_closure` (heavy) |

## What the tests do not show

- The closure test throttles its nodes with SIGSTOP instead of CPU quotas. On a loaded machine, it showed a slowdown of only 1.7, against its limit of 1.6.
- The test of the table's readers showed its bug in one of two runs: the one that was confined to eight CPUs.
- The tests of best-first memory and of the quadratic lists are scaled down to seconds, so they show the onset of the growth.
