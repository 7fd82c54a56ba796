# `lifeline.run` destroys the definition of an incomplete copy

Found by a model that tested 4558818.

- **Symptom.** After a call while job.json was missing, the job refused its own script for good.
- **Cause.** The call replaced `python/definition` by another pickle of the same search.
- **Fix.** The definition comes from the runtime's problem file, and no call replaces an input file.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_call_on_an_incomplete_copy_destroys_nothing`
