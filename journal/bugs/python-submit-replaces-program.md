# A refused `submit` replaced the program of a queued job

Found by a model that tested dc1d2e01.

- **Symptom.** With an `squeue` of over 1 s, a second call with another kind of search returned a `Job`, and the first job's workers crashed.
- **Cause.** A submitter that had not exited within 1 s counted as accepted.
- **Fix.** The call waits until the submitter has recorded its command, or has exited.
- **Test.** `test_refused_search_keeps_the_program_of_a_queued_job_although_squeue_is_slow`
