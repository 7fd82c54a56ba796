# `submit` cancelled suspended nodes that held the only replicas

**Found by** a model that tested 5e731dd.

**Symptom.** Slurm suspended all jobs for six polls. The submitter cancelled them, and an acknowledged update was lost.

**Cause.** [An earlier fix](submit-keeps-suspended-jobs.md) cancelled every such job. A suspended job gets no notice.

**Fix.** The submitter cancels only if every member of the run answers and no shard waits for an evicted replica, or if no member answers
and no restart marker is in force.

A second model showed that this missed the limit of three failed submissions: new nodes exit 75 behind the silent run, and the submitter
then cancelled everything. A lower `--max-nodes` cancelled suspended jobs too. Neither does now. A job that `squeue` has stopped listing is
still cancelled.

**Cost.** A job whose nodes are all suspended with clients' unsaved updates waits until Slurm resumes them.

**Test.** `test_suspended_job_with_unsaved_updates_of_a_client_is_not_cancelled`, `test_suspended_job_outlasts_the_exits_of_new_nodes`,
`test_suspended_job_outlasts_a_lower_node_limit`.
