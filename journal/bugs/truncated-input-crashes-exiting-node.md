# A truncated input file crashed a node that was exiting

**Found by** a failure of `test_truncation_of_the_mapped_file_fails_the_job_and_crashes_no_node` on a loaded host.

**Symptom.** The job failed with `input_file_changed`, as it should. Two nodes then died of `SIGBUS` instead of exiting with 1, and blamed a task.

**Cause.** A node waits up to 100 ms for its running tasks after it has dropped its membership. The crash handler looked for a changed input file only while it had one.

**Fix.** It always looks. Without a membership, the crashed thread waits for the main thread to end the process.

**Test.** That test's case with tasks of 0.5 s. It failed in 16 of 16 runs without the fix, and in none of 16 with it.
