# A reference led to the wrong shard after a restart

**Found by** a model that tested 4558818.

**Symptom.** A task kept the result of `create` with a home in a `MemoCache`. After a restart its updates went to another object, or ended the nodes.

**Cause.** The reference held the index of the home, which a restart can give to another shard.

**Fix.** `create` returns a reference without the index. A tag with the run would keep the direct route, but give the reference other bytes when
set-up code is repeated.

**Cost.** In each phase, a node's first call on an object with a chosen home takes a redirection. A task's `add` goes through the shard of the name.

**Test.** `ClientLogs.R86ReferenceFromAnEarlierRunLeadsToTheObjectOfItsName`.
