# A backup left a finished job with few instance lines

**Found by** a model that tested 4558818.

**Symptom.** A backup was extracted over the finished job. The next command exited 0 with 14 of 120 lines.

**Cause.** Only the writer of the result completed the file.

**Fix.** Each command on a finished job verifies the file, and rewrites it from the result.

**Cost.** That command reads the file once.

**Test.** `test_backup_that_is_extracted_over_the_finished_job_takes_back_no_output`, `test_finished_job_is_verified_without_a_write`.
