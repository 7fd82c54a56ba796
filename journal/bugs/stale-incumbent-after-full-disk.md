# A full disk left an outdated incumbent

**Found by** a model that tested 4558818.

**Symptom.** The job printed 100 as its best value after `status` had shown 10.

**Cause.** Only a changed report was written, and a failed write was not repeated. An earlier warning also suppressed this one.

**Fix.** The node compares the file with its latest report at each of its samples, so at least every 5 s in a job without faults, and at
its exit. Each file has its own warning.

**Cost.** A read of progress.json for each sample.

**Test.** `test_failed_write_of_the_last_report_is_repeated`.
