# A `--seed` node blocked the suspended job in its directory

**Found by** a model that tested the first version of the job ids.

**Symptom.** It wrote its `result.json` beside the other job's snapshots, and that job then needed `lifeline restart`.

**Cause.** Since such a node ignores `job.json`, it was no longer refused there.

**Fix.** Beside an unfinished job it writes `result-JOB_ID.json`.

**Cost.** The result has another name in that case.

**Test.** `test_seed_node_takes_nothing_from_the_directory_of_an_earlier_job`.
