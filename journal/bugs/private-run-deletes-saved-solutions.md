# A run that cannot save deleted the solutions of the job's snapshots

**Found by** a model as tester of the operator's tools.

**Symptom.** After a run of `--seed` members from the root tasks, the job's directory failed with "solutions.txt.part-... was deleted". Only `lifeline restart --from-root` remained.

**Cause.** The private run inherited `first_owned_run_number`, so its takeover removed the partial files of the earlier runs.

**Fix.** A private run owns only the files of private runs, and leaves the job's marker.

**Cost.** The partial file of the last saved run stays if a private run finishes. That of a private run stays if it is superseded.

**Tests.** `test_job_resumes_its_solutions_after_a_private_run`, and `lost work` in `SuccessionSeedMembers`.
