# The loss of job.json left instances.jsonl incomplete

**Found by** a model that tested 4558818.

**Symptom.** After the documented remedy, the file had 105 of 120 lines.

**Cause.** The end of a job recognized instances by the argument in job.json.

**Fix.** It also looks at the start of the encoded problem.

**Cost.** One short read at the end of each job.

**Test.** `test_instance_lines_are_complete_after_the_loss_of_the_job_description`.
