# A Python job resumes with a rebuilt library

Found by a model that tested 4558818.

- **Symptom.** A histogram mixed the energies of two builds of a `ctypes` library.
- **Cause.** The program's fingerprint lists the libraries before the search is loaded.
- **Fix.** The user's libraries are in the program's identity. Open: one that the caller has not loaded, and whose name a task computes (`test_rebuilt_library_that_only_a_task_finds_is_refused`, an expected failure).
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_rebuilt_library_needs_accept_build`
