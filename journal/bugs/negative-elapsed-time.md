# `status` showed a negative elapsed time

**Found by** a model, by reading.

**Symptom.** `elapsed_seconds` was negative on a member whose clock was behind the job's start time.

**Cause.** It is the difference of two wall clocks. The worker time of `sequential` was such a difference too, and would have wrapped
around.

**Fix.** `status` reports at least 0, like the result document. `sequential` uses the monotonic clock.

**Cost.** None. A step of the clock still shifts the value.

**Test.** `test_elapsed_time_is_not_negative_on_a_clock_behind_the_founders`. The change of `sequential` has none.
