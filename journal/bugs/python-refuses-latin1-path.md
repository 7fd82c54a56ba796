# Python refuses a path that is not UTF-8

Found by a model that tested 4558818.

- **Symptom.** `run` raised JobError with a traceback of pybind11.
- **Cause.** Arguments reached the extension as strings with surrogates.
- **Fix.** They are passed as bytes.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_project_may_have_a_path_that_is_not_utf_8`
