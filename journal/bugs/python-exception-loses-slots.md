# An exception with `__slots__` lost its attributes

Found by a model that tested 023eaf64, which caused it. No release has it.

- **Symptom.** A task raised NumPy's `AxisError`, and `str` of the caller's copy raised `AttributeError`.
- **Cause.** The fix for [exceptions with their own parameters](python-exception-parameters.md) skips `__init__`, and an exception's reduction omits its slots.
- **Fix.** A class with slots is restored by its `__init__`, as in any pickle.
- **Cost.** If that `__init__` builds the message from its parameters, the message is garbled, as in 0.4.0.
- **Test.** `test_exception_with_slots_reaches_the_caller`
