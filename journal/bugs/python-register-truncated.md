# A Python register truncated its argument

**Found by** a model that tested 4558818.

**Symptom.** `update_min` stored 2 for 2.75 as a `float32`, a Fraction or a Decimal.

**Cause.** pybind11 converts by `__int__`.

**Fix.** Registers use the exact conversion of objective values.

**Cost.** None.

**Test.** `test_register_refuses_a_number_that_is_no_integer`.
