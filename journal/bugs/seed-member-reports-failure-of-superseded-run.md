# A `--seed` member passes the failure of a superseded run to `wait`

- **Found by.** A model that read the [fix for members with the directory](wait-reports-failure-of-superseded-run.md). Another reproduced it with real processes.
- **Symptom.** A founder and two `--seed` members were paused, and `lifeline restart` started run 2. The founder joined it, and the two others continued run 1, where a task threw.
  `wait --seed` on one of them exited 1 with that exception, and run 2 finished.
- **Cause.** Such a member stores its failure in its own directory, which shows no later run. The tool learns of run 2 only while the founder is still among its contacts.
- **Fix.** R130: a former member that has joined the later run sends its summary to the old voters without the directory, and they join it too. It does not
  tell them when it leaves, because a claimed run may never start. The rule is in the runtime, which the simulator does not run.
- **Cost.** One message to each such voter. The old run's work is discarded.
- **Open.** The message is sent once. If every former member with the directory is dead or cut off from them, nothing connects the two runs, and the old one
  continues as a separate job.
- **Test.** `test_wait_ignores_the_failure_of_seed_members_of_a_superseded_run`. Its case `killed` is an expected failure.
