# Spare threads used up a limit of threads, and the job lost its result

Found by a model that tested e13a3b1.

- **Symptom.** Under `ulimit -u 64`, nodes with 4 workers ran the whole search, and then exited 1 or aborted without the result.
- **Cause.** Spare threads took every free slot. The runtime starts several essential threads late, such as the one that stores the result.
- **Fix.** A thread that only gains speed (a spare worker, a bulk thread, a pool thread after the fourth) starts only while the process holds a
  reserve of 12 blocked threads. When any thread cannot start, the reserve ends, and no optional thread starts for 10 s. The program's
  `pthread_create` tries again for up to 0.5 s after that, which covers every essential thread, the user's too.
- **Rejected.** Starting each essential thread early needs a change at ten places, and the next one would bring the bug back. The free slots cannot
  be computed, since `RLIMIT_NPROC` counts all processes of the user.
- **Cost.** 12 blocked threads in a node that has started an optional one. At the limit, fewer spare threads run. A `fork` does not release the
  reserve, so it can still fail in a process that is exactly at its limit.
- **Test.** `test_nodes_with_a_thread_limit_report_the_result`.
