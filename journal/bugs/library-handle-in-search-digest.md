# The digest of a search has the address of a library

Found by the model that wrote the test, before any release.

- **Symptom.** After `from kernel import library`, for a `ctypes.CDLL`, the unchanged script was refused as another search.
- **Cause.** The description included `_handle`.
- **Fix.** A `CDLL` is opaque there. The digest of its module's variable has its name.
- **Cost.** None.
- **Test.** `test_rebuilt_library_needs_accept_build[import]`
