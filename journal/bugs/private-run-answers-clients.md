# A run that cannot save acknowledged updates, and ran beside the next run of the directory

**Found by** a model as tester of the clients.

**Symptom.** `--seed` members lost the node with the directory and then a shard, and started a run from the root tasks. It acknowledged 100 increments, which the resumed job lacked. A returning node founded a second
run 2, and both answered clients.

**Cause.** `View::is_private_run` skipped the log and the wait for a snapshot. The private run also took the number that the directory's next run got, so neither superseded the other.

**Fix.** A private run holds all requests but those of monitors, and the exceptions in the reply gate and the log are deleted. Runs are ordered by `RunRank`, and a member that learns of a later run tells others. See [run-ranks.md](../run-ranks.md).

**Cost.** Clients of such a run wait for a node with the directory. That node's run starts from the snapshot, so the private run's work is repeated.

**Tests.** `test_client_waits_for_the_run_of_the_returning_writer`, `test_members_that_the_contact_file_omits_join_the_next_run`, `SeedMembers.R214RunWithoutAnyDirectoryAnswersNoClient`, `SuccessionSeedMembers`.
