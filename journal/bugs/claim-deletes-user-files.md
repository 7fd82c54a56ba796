# The claim of a run deletes files of the user

Found by a model that tested 90994d78. No release had it.

- **Symptom.** With `--job-dir .`, `pending-0.txt` and `pending-01-samples/` vanished.
- **Cause.** Pending files had lost the dot of their prefix, and the claim matched only the prefix and a number.
- **Fix.** It matches the whole name, with its 16 random digits.
- **Cost.** None.
- **Test.** `test_names_that_resemble_pending_files_are_kept`
