# An exception with its own parameters was garbled

Found by a model that tested release 0.4.0.

- **Symptom.** The caller got "site site 4 is occupied is occupied", or a `TaskError`.
- **Cause.** The default pickle of an exception calls its class with `args`.
- **Fix.** Unless the class has its own reduction or [slots](python-exception-loses-slots.md), only the built-in base initializes the copy, which then gets the attributes.
- **Cost.** None.
- **Test.** `test_exception_with_its_own_parameters_reaches_the_caller`
