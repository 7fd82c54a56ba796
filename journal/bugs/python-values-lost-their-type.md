# Some Python values lost their type, order or unit

**Found by** a model that reviewed 4558818.

**Symptom.** An OrderedDict in a witness returned as a sorted dict, and an enum of floats as a float. `timedelta64(1, "ns")` and `timedelta64(1, "Y")` were one key.

**Cause.** Each was converted as its base class. NumPy derives `timedelta64` from its integers.

**Fix.** The first two keep their type. A NumPy scalar that no built-in number holds is refused.

**Cost.** None.

**Test.** `test_items_and_witnesses_keep_their_types`, `test_time_with_a_unit_is_refused`.
