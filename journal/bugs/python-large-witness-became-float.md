# A witness beyond 64 bits became a float

**Found by** a model that tested 4558818.

**Symptom.** `evaluate_witness` got a rounded float for a mask of 70 bits in `initial_solution`. One of over 1,024 bits was invalid JSON.

**Cause.** The JSON parser reports such an integer as a fraction, and refused one that no double holds.

**Fix.** A number without a point or an exponent is an int. The parser uses `long double`, which holds every integer that a result prints in decimal.

**Cost.** None.

**Test.** `test_initial_solution_may_hold_a_large_integer`.
