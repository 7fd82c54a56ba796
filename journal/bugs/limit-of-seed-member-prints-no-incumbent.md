# No node printed the incumbent at the time limit of a `--seed` member

**Found by** a model that tried the time limit under each launcher.

**Symptom.** The job was suspended, and all nodes exited 75 without output. A limit that expired before a node had joined was reported as an interrupt.

**Cause.** That member lacks the stored incumbent, and the node with the directory printed it only if it had a limit itself.

**Fix.** A node with the directory prints it whenever a time limit has suspended the job.

**Cost.** None.

**Test.** `test_node_with_the_directory_prints_the_incumbent_at_the_limit_of_a_seed_member`.
