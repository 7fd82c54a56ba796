# A moved job lost a solution path that is not UTF-8

**Found by** a model, by reading.

**Symptom.** The job looked for its partial file, and would have written, under a name with U+FFFD.

**Cause.** JSON strings cannot hold such bytes. The paths of the job directory, of input files, and of the solution file in the result had
the same defect.

**Fix.** Such a path is also stored as an array of bytes. For a `job.json` of an earlier release, the components come from the path in the
problem, unless the job's files exist only under the recorded name. A model found that the first version lost those.

**Cost.** None.

**Test.** `test_moved_job_keeps_a_file_name_that_is_not_utf8`,
`test_job_keeps_the_replacement_character_that_an_earlier_build_put_into_its_file_name`.
