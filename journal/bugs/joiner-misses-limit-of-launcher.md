# A node that joined `run --time-limit-s` did not adopt the limit

**Found by** a model that tested the operator's tools on dc1d2e01.

**Symptom.** After the launcher had left, the joiner ran without a limit.

**Cause.** Only the launcher had the limit, and interrupted its nodes. A joiner adopts the limit of the member that it asks.

**Fix.** The launcher gives its nodes its deadline plus 1 s, so that its own expires first and it knows the cause of their exit.

**Cost.** A job that outlives its launcher is suspended 1 s late.

**Test.** `test_limit_outlives_the_launcher_that_has_it`.
