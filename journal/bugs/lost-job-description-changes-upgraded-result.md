# The loss of job.json changed the names of an upgraded job

Found by a model that tested e13a3b1.

- **Symptom.** After the documented remedy for a missing job.json, a job from release 0.1.0 exited 0 with 2631 for 4095.
- **Cause.** Only job.json recorded that the job keeps the names of version 1.
- **Fix.** The manifest of format 3 stores the key version. For a snapshot of format 2 whose job.json was replaced, the founder
  refuses the job, and names that file, if the job has had several runs and the program has such keys.
- **Cost.** Snapshot format 3.
- **Test.** `test_names_of_version_1_survive_the_loss_of_the_job_description`,
  `test_version_2_needs_its_job_description_if_the_names_depend_on_it`.
