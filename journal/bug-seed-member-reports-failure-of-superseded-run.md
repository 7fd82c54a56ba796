# A `--seed` member passes the failure of a superseded run to `wait`

- **Found by.** A model that read the [fix for members with the directory](bug-wait-reports-failure-of-superseded-run.md). Another reproduced it with real processes.
- **Symptom.** A founder and two `--seed` members were paused, and `lifeline restart` started run 2. The founder joined it, and the two others continued run 1, where a task threw.
  `wait --seed` on one of them exited 1 with that exception, and run 2 finished.
- **Cause.** Such a member stores its failure in its own directory, which shows no later run. The tool learns of run 2 only while the founder is still among its contacts.
- **Not fixed.** These members continue as a separate job by design, and may reach no process of the later run. A partial fix would have the founder tell them before it leaves their run, which changes the protocol.
- **Test.** `test_wait_ignores_the_failure_of_seed_members_of_a_superseded_run` is an expected failure.
