# The manual's loop wrote an instance file that the job refused

**Found by** a model that tested 4558818.

**Symptom.** In the C locale, a file name with an accent gave exit code 2 for a missing `$samples/...`.

**Cause.** `printf %q` writes such a name as `$'...'`, which the reader did not know.

**Fix.** It reads that form with its letter, octal and hexadecimal escapes, and refuses any other escape.

**Cost.** A word with `$'` outside quotes has another meaning than in 0.4.0, as in a shell.

**Test.** `test_documented_instance_loop_accepts_any_file_name`.
