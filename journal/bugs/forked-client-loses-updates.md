# A client that was used after a fork lost updates

**Found by** a model that tested 4558818.

**Symptom.** Increments of 1,005 through one inherited client were acknowledged, and the register held 1. Children also crashed or hung.

**Cause.** All copies had the same session and sequence number, so the shard answered other batches with a kept reply. They also shared the epoll
descriptor.

**Fix.** A child's first operation opens its own connection. The inherited one is neither run nor destroyed, and a call that was pending at the fork
fails in the child with `unknown_session`. A refusal would have been simpler, but a global client with `multiprocessing` is ordinary Python.

**Cost.** The child keeps the parent's sockets open until it exits.

**Test.** `test_each_update_through_a_forked_client_takes_effect_once`, `test_forked_children_update_through_the_inherited_client`.
