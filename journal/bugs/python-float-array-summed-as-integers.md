# A float array was summed as its bit patterns

**Found by** a model that tested 4558818.

**Symptom.** 1.5 returned as 4609434218613702656, for an array from ctypes, a byte swap or a Fortran record.

**Cause.** Every buffer format but "d" was taken for int64. NumPy also exports "<d" and "=d".

**Fix.** Python names the element type, and the elements are copied without assuming alignment.

**Cost.** None.

**Test.** `test_array_is_summed_in_any_layout`.
