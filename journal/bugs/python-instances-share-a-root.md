# A task changed the root of the next instance

Found by a model that tested dc1d2e01.

- **Symptom.** 288 for 360, in a sweep whose searches shared their start configuration.
- **Cause.** A task holds the worker's own object while that is unchanged, and may change it. The next `make_root` on that worker read the changed object.
- **Fix.** A worker records which objects its tasks have held. Before another instance or a `make_root`, it restores those in place, and discards its result of `make_worker`. Giving the root the initial contents was rejected, since it would also undo what `make_root` or `make_worker` sets, and would miss `list(self.start)`.
- **Cost.** One comparison of the held objects for each change of instance. Their memos start empty again.
- **Test.** `test_instances_may_share_a_root_that_their_tasks_change`
