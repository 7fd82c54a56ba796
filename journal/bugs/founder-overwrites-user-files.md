# A new job overwrote files of the user

**Found by** two models that tested 4558818.

**Symptom.** `--job-dir .` replaced the user's job.json, token and progress.json without a message. `--solutions DIR/result.json` exited 0
without its lines.

**Cause.** A file that did not parse counted as a damaged file of the job, and no path was reserved.

**Fix.** A directory without a run or a problem is refused if it has such a file. A token is kept as `replaced-token`, since `--token-file`
may name it. A solution file cannot have a name that the job uses.

**Cost.** None.

**Test.** `test_directory_with_a_file_of_the_user_is_refused_and_unchanged`, `test_token_file_of_the_user_is_kept`,
`test_no_name_of_a_job_can_be_its_solution_file`.
