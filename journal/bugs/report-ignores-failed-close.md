# `lifeline report` ignored a failed close

**Found by.** A model that tested e13a3b1.

**Symptom.** It exited 0 with an empty page when `close` returned `EDQUOT`.

**Cause.** The file was flushed, and closed only by its destructor.

**Fix.** It is closed and checked.

**Cost.** None.

**Test.** `test_report_fails_if_its_file_cannot_be_closed`
