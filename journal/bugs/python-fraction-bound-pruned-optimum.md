# An exact bound above 2^53 pruned the optimum

**Found by** a model that tested 4558818.

**Symptom.** With `value_type = int` and a Fraction as the bound, the optimum was 2^60 for 2^60 + 8.

**Cause.** The bound was rounded to the nearest float before its ceiling was taken.

**Fix.** From 2^53 on, the number itself is rounded to an integer. Below, rounding to a float passes no integer.

**Cost.** None below 2^53.

**Test.** `test_bound_beyond_the_precision_of_a_float_is_exact`.
