# A test of long tasks could leave a node without a free worker

- **Found by.** `make test` on 2 CPUs.
- **Symptom.** `test_leave_and_crash_while_workers_are_inside_long_tasks` saw no progress on its staying node for 10 s. The leave and the recovery had ended after 5 s.
- **Cause.** The test blocks two of that node's three workers. The third had drawn the final task, which blocks until the test releases it.
- **Fix.** The nodes have four workers. The faults, the limit and the assertions are unchanged.
- **Cost.** None.
