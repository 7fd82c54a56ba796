# A leftover node ran the next job's tasks with the old problem

**Found by** a model that tested e13a3b1.

**Symptom.** The founder of job A crashed, and job B took its address and token. A's `--seed` node joined B, which finished with 506,518 for
1,024.

**Cause.** A node without problem arguments never recorded which job it had served, and a program keeps the first problem that it loads.

**Fix.** A process that has received a job keeps its problem's fingerprint and its [job id](../job-identity.md). The transport refuses the
other job, and admission would too, so no process is given a second problem.

**Cost.** None beyond the job id.

**Test.** `test_seed_node_that_outlives_its_job_does_not_join_the_next`.
