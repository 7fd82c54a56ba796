# A time limit interrupts an embedded solver

Found by a model that tested 4558818.

- **Symptom.** With Z3, the job finished with 29 for 30. A library that reset the handler let the limit kill the node.
- **Cause.** The launcher forwarded the limit as SIGINT, and user code could replace the handlers of the node.
- **Fix.** The launcher uses real-time signals, and user code cannot replace those handlers. See [the decision](../state-outside-the-problem.md).
- **A wrong first version.** It showed user code `SIG_DFL` as the initial action. The crash handler then took SIGHUP for unhandled and replaced its handler, so a closed terminal killed the node.
- **Cost.** A handler that a task installs no longer sees signals from outside.
- **Test.** `test_solver_that_catches_signals_neither_ends_early_nor_prevents_a_suspension`, `test_solver_gets_the_signal_that_it_raises`
