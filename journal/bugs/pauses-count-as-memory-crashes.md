# Pauses during memory alerts failed a job in which no process died

**Found by** a model that tested dc1d2e01.

**Symptom.** Five nodes served large values near their limit. After three pauses of 4 s, the job failed with `task_crashed`.

**Cause.** A voter counted any eviction during an alert.

**Fix.** It counts the eviction at once only if the connection to that process has been closed or refused. Otherwise it waits 60 s for the process to join again. See [the rule](../memory-exhaustion.md#which-deaths-count).

**Cost.** A node that swapping silences for good counts a minute later.

**Test.** `test_pauses_at_the_memory_limit_do_not_fail_the_job`.
