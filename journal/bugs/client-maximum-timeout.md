# The greatest timeout expired at once

**Found by.** A model that tested e13a3b1.

**Symptom.** With `milliseconds::max()`, every operation failed with `unreachable`.

**Cause.** The conversion to nanoseconds overflowed.

**Fix.** The timeout is limited to 100 years first.

**Cost.** None.

**Test.** `test_client_with_the_greatest_timeout_works_in_a_static_destructor`
