# `wait` printed the failure of a superseded run

**Found by** a model that tested e13a3b1.

**Symptom.** A paused run continued after its successor had started, failed, and told its subscribers. `wait` exited 1, and the job
finished.

**Cause.** Nodes discard such a failure, and the tool did not.

**Fix.** The tool applies the nodes' rule: an end other than `finished` counts only if neither the directory nor a summary has shown a later
run.

A tool with only `--seed` has no directory. So a node passes a failure to tools only once it is stored, which a superseded run never does.

**Cost.** One read of the directory for such an end. Tools learn of a failure one write later.

**Test.** `test_wait_ignores_the_failure_of_a_superseded_run`.
