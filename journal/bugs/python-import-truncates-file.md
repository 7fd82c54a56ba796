# A node's import truncated a file of the caller

Found by a model that tested the package.

- **Symptom.** A module had `logging.basicConfig(filemode="w")`, and the caller's log was empty after the job. So was a table below a header that a module writes.
- **Cause.** Each node, and the process of the comparison, runs the top level of the module again.
- **Fix.** If the caller has the file open, that import writes to a private one. A closed file is still rewritten. See [the decision](../python-repeated-import.md).
- **Cost.** One Python call for each `open` during such an import.
- **Test.** `tests/python/test_repeated_import.py`, whose last test shows what stays open
