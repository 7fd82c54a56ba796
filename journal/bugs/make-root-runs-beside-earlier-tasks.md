# `make_root` replaced a static table under the tasks of an earlier round

Found by a model that tested dc1d2e01.

- **Symptom.** SIGSEGV after `finish()`, or under `lifeline status --watch`, whose estimate runs copies of tasks. A late copy of the root also called the `make_root` of its ended round, which gave a wrong result.
- **Cause.** The first bag of a round called `make_root` without regard to other threads.
- **Fix.** The process counts the threads that use a bag. If some still do after 5 ms, a forked child tries `make_root`, and a call that writes waits for them. A bag of an ended round runs no task.
- **Cost.** With such a `make_root`, a round waits for the abandoned tasks of its node. Other programs with static variables pay 5 ms and the trial for each round that starts beside abandoned tasks. Waiting always would have let one long abandoned task stall every program.
- **Test.** `test_tasks_see_the_variables_of_their_own_round`, `RoundRootTest.LateBagOfAnEarlierRoundMakesNoCall`
