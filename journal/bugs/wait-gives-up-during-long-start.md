# `lifeline wait` exited 1 during a long load or `make_search`

**Found by** a model that read 4558818.

**Symptom.** It gave up after `--timeout-s`, although the founder was alive.

**Cause.** A founder has no address until it serves, so no member answered.

**Fix.** `wait` continues while the founder refreshes the contact file.

**Cost.** None.

**Test.** `test_wait_outlasts_its_timeout_while_the_founder_is_in_make_search`.
