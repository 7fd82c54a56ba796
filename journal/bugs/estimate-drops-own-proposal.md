# A sampled task did not see its own proposal

**Found by.** A model that tested e13a3b1.

**Symptom.** `lifeline status --watch` crashed the nodes of a search that used the witness of `get_cached_record` after `propose`.

**Cause.** The progress sampler dropped proposals, which gave the task a state that no real execution has.

**Fix.** It keeps them as the sampling thread's own record, which nobody else sees.

**Cost.** None.

**Test.** `test_sampled_task_sees_its_own_proposal`
