# A large int plus a float became infinite

**Found by** a model that tested 4558818.

**Symptom.** `10**400` and `0.5` summed to inf without an error.

**Cause.** The conversion of the int was not checked.

**Fix.** It raises an overflow error, as Python does.

**Cost.** None.

**Test.** `test_sum_of_a_float_and_a_larger_integer_is_refused`.
