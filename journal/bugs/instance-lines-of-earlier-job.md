# A new job showed the instance lines of an earlier one

**Found by** a model that tested 4558818.

**Symptom.** After `rm job/*`, `instances.jsonl` of the next job had the results of the earlier job under the new indices.

**Cause.** The batches that remained named no job.

**Fix.** A batch names its job, and so do `progress.json` and each line of `timeline.jsonl`.

**Cost.** About 95 bytes for each sample.

**Test.** `test_new_job_takes_nothing_from_the_files_of_an_earlier_one`, `InstanceFileTest.LinesOfAnotherJobAreReplaced`.
