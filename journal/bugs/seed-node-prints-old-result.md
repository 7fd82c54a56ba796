# A `--seed` node printed the result of an earlier job

**Found by** a model that tested e13a3b1.

**Symptom.** Its directory was left from that job, and the seeds did not answer within 200 ms. It exited 0 with the old result.

**Cause.** Silence of the seeds counted as proof that the old result was current.

**Fix.** Such a node reads only a result with the [job id](../job-identity.md) that it has joined. It keeps an older one as
`replaced-result.json`, and stores its own.

**Cost.** A `--seed` node that starts after its job's end exits 1 after the join timeout, since nothing shows whose result the directory
holds.

**Test.** `test_seed_node_takes_nothing_from_the_directory_of_an_earlier_job`,
`test_node_with_a_seed_does_not_report_the_result_of_an_earlier_job`. The second had asserted the old result.
