# A superseded run stored an answer without acknowledged updates

**Found by** a model as tester of the clients, with a rack that lost its uplink.

**Symptom.** Run 2 acknowledged a write of 7. Run 1, cut off, read the old value and finished. When the uplink returned, it stored the result 1, which ended run 2. All nodes exited 0.

**Cause.** `restrict_result_writer`, `conclude_job` and `JobClient` exempted a finished result from R65, since "an answer is right whichever run finds it". That was true only before clients were durable.

**Fix.** Every result has the fence, and the members of the old run join the later one. Tools ignore the answer of a superseded run, and the first launcher of `--hosts` keeps running. The answer of a
private run lists its run nonces (R132). See [run-ranks.md](../run-ranks.md).

**Cost.** Two more reads of the directory for each job. A job whose writer is silent for the recovery timeout repeats the work since its last snapshot.

**Limit.** A `--seed` member of the old run cannot see the directory. If that run finishes before it hears of the later one, the member prints the old answer.

**Tests.** `test_answer_has_the_update_that_a_later_run_has_acknowledged`, `WriteFence.R65ResultOfARunEitherPrecedesTheClaimOfItsSuccessorOrIsNotStored`, and the succession scenarios `R65AnswerPauses*`.
