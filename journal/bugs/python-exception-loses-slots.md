# An exception with `__slots__` lost its attributes

Found by a model that tested 023eaf64, which caused it. No release has it.

- **Symptom.** A task raised NumPy's `AxisError`, and `str` of the caller's copy raised `AttributeError`.
- **Cause.** The fix for [exceptions with their own parameters](python-exception-parameters.md) skips `__init__`, and an exception's reduction omits its slots.
- **Fix.** The reduction includes the slots. A first fix called `__init__`, which garbled a message that is built from its parameters.
- **Test.** `test_exception_with_slots_reaches_the_caller`, `test_exception_with_slots_and_its_own_parameters_reaches_the_caller`
