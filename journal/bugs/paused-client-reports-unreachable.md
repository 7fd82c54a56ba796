# A paused client reported a healthy job as unreachable

- **Found by.** A model that tested clients.
- **Symptom.** A client that got `SIGSTOP` for 31 s failed a request with `unreachable` when it continued. It repeats if the pause begins while a request for the routes is unanswered.
- **Cause.** The pause counted as silence of the job, and the client checked its timeout before it had read the replies.
- **Fix.** R157, for the silence of the job and of each primary. A gap still counts for a quarter of the timeout, so a client that blocks repeatedly reaches its timeout too.
- **Cost.** A client that was paused during a real outage reports it later.
- **Test.** `test_pause_of_a_client_does_not_make_the_job_unreachable`.
