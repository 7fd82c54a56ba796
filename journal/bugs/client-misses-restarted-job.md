# A client reported `job_ended` for ever after a restart

- **Found by.** A model that checked a record of clients' requests.
- **Symptom.** A connected client saw its job cancelled. After `lifeline restart`, it still failed every request.
- **Cause.** It failed its calls at once, so it was always idle, and an idle client does not read the job directory.
- **Fix.** Such a client reads the directory before a call, at most every 50 ms, and resumes once a later run has members.
- **Cost.** None.
- **Test.** `test_client_follows_the_restart_of_a_cancelled_job`
