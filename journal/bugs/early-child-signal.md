# A child that is signalled long before its node counts (open)

- **Found by.** A model that read e13a3b1.
- **Symptom.** A task that ignores its child's status counts the output of a child that was killed 3 s before the node's notice.
- **Cause.** Output is [held](../child-processes.md) for 1 s.
- **Attempt.** With a hold of 4 s, a child that was signalled 3 s early changed nothing, and one that was signalled 6 s early gave 2,006 for 8, as before. A job of 8 children
  of 0.1 s took 4.8 s instead of 1.5 s, which is almost the 5 s that a job may take after its last task. It is not kept.
- **Why no fix is possible.** Until the notice, the node sees only that a child has ended. A solver that handles SIGTERM by printing its best solution and
  exiting 0 looks exactly like one that has finished. The job must count the second within 5 s if it is the last task, so it counts the first if the notice
  comes later. A longer hold only moves the limit, and delays every round. Repeating each task whose child died of a signal would never end for a task that
  kills its own child after a timeout.
  Repeating it only once would end, but misses that solver, and a shell that outlives its killed command. It would also restart a child that an operator has
  killed on purpose. If no notice follows, the signal is an input of the task, and `sequential` counts the same output.
- **Test.** `test_child_that_is_signalled_long_before_its_node_changes_no_result`, an expected failure
