# `lifeline.submit` hides a refusal

Found by a model that tested 4558818.

- **Symptom.** On a running job, a call with an edited module or another `best` returned a `Job` whose `wait()` gave the earlier answer.
- **Cause.** `submit` returned as soon as any job was running, before its own launcher was refused.
- **Fix.** `--job-check` compares the call with the recorded job before a launcher starts, or as soon as there is a record. The `Job` keeps that fingerprint.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_running_job_refuses_other_options_and_keeps_its_files`, `test_running_job_refuses_an_edited_module`, `test_wait_does_not_return_the_result_of_a_later_job_in_its_directory`
