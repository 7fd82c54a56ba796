# A Python job resumes with a rebuilt library

Found by a model that tested 4558818.

- **Symptom.** A histogram mixed the energies of two builds of a `ctypes` library.
- **Cause.** The program's fingerprint lists the libraries before the search is loaded.
- **Fix.** The user's libraries are in the program's identity. One whose name only a task computes is [recorded by the node](python-computed-path-unnoticed.md).
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_rebuilt_library_needs_accept_build`
