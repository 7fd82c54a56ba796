# A damaged copy of a solution file passed the check

**Found by** a model that tested e13a3b1.

**Symptom.** A finished project was copied, and the copy's file was truncated. Running the copy exited 0.

**Cause.** The check passed over a mismatch beside the job directory, and accepted the original's file.

**Fix.** It reads one file: that beside the job directory if it exists, and otherwise the recorded one.

**Cost.** A finished job that is moved beside another job's file of the same name needs `--solutions`, which the error says.

**Test.** `test_damaged_file_of_a_copy_fails_the_check_beside_an_intact_original`.
