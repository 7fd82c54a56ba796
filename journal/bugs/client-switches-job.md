# A client sent acknowledged updates to another job

**Found by** a model that tested e13a3b1.

**Symptom.** A node left job A, and a node of job B took its port. A's client alternated between both jobs, and 23 of 99 updates went to B.

**Cause.** The client keeps departed members as contacts, and took any other run for a restart of its job.

**Fix.** The client takes the [job id](../job-identity.md) from its directory or its first contact.

**Cost.** None beyond the job id.

**Test.** `test_clients_stay_with_a_job_whose_departed_address_another_job_takes`, `JobIdTest`.
