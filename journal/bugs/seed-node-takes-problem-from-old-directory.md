# A `--seed` node took the problem from an old directory

**Found by** a model that tested e13a3b1.

**Symptom.** It was refused with "the problem differs", although it had been given none.

**Cause.** Start-up read `job.json` before it looked at the seeds.

**Fix.** Only a node with the shared directory, or one whose launcher has just written `job.json`, reads that file.

**Cost.** None.

**Test.** `test_seed_node_takes_nothing_from_the_directory_of_an_earlier_job`.
