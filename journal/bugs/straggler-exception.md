# A task that threw on a straggler failed the job

**Found by.** A model that tested e13a3b1.

**Symptom.** Tasks threw once `is_leaving()` was true. A node that was removed as a straggler failed the job with that exception.

**Cause.** Only a signal excused an exception, but `is_leaving()` follows the stop of the workers.

**Fix.** The stop of the workers excuses it. That lasts until the next phase begins on the node, because the eviction can reset the workers between the exception and its report.

**Cost.** None.

**Test.** `test_exception_of_a_leaving_straggler_does_not_fail_the_job`
