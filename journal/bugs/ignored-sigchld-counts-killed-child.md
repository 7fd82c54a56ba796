# Short children were invisible while SIGCHLD was ignored

**Found by.** A model that tested e13a3b1.

**Symptom.** A task counted the output of a child of 40 ms that a reclaim had killed.

**Cause.** A child is seen while it lives, or by its resource usage afterwards. With SIGCHLD ignored, the kernel keeps neither a
zombie nor that usage.

**Fix.** A node restores the default action if it has inherited `SIG_IGN`. While the program itself ignores the signal, the node
assumes that it has a child.

**Not chosen.** A handler with `SA_NOCLDWAIT` would see each child, but would interrupt the sleeps and polls of tasks.

**Cost.** A program that ignores SIGCHLD always has the delays of child processes.

**Test.** `test_output_of_a_child_that_ends_before_the_notice_does_not_count`
