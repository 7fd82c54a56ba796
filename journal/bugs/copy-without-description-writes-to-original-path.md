# A copy without `job.json` wrote to the original's solution path

**Found by** a model, by reading.

**Symptom.** After `restart --accept-build`, a start without arguments ignored the copied partial file, and published beside the original's.

**Cause.** The ids in the names of partial files derive from the start time in `job.json`, so the job recognized none, and used the path in
the problem.

**Fix.** If a job without a recorded path recognizes no file, and partial files lie at a closer path with the same ending, it exits 1, names
both, and asks for `--solutions`.

**Rejected.** Taking the closer path: its files may be [another job's](moved-job-adopts-foreign-solution-path.md).

**Cost.** Such a copy needs its arguments once.

**Test.** `test_copy_without_its_description_does_not_write_to_the_original_path`.
