# A replica ran an object's user code before `make_search`

- **Found by.** A model that fixed [the same mistake for results](combine-before-make-search.md).
- **Symptom.** `make_search` set the limit of a saturating `combine`. With a member without workers, the sum of 64 accumulators was wrong, and the job exited 0.
- **Cause.** Only a worker constructed the search, and replicas did not wait for that.
- **Fix.** R168. The registration of each operation records whether it can call the program's `apply`, `combine`, serializer or key comparison. In such a program, a joiner's request
  first only fetches the problem. A pool thread runs `make_search`, and then the joiner asks for admission. A founder waits before its first view, while it refreshes the contact file.
  A process that is no member delays no operation and no snapshot, and cannot be evicted. A signal ends it at once. After an exception, it joins and fails the job.
- **Not chosen.** A member that delays its operations would stall their callers and the final snapshot.
- **Cost.** Only for such programs, whether or not they read a static variable. A joiner replaces no leaver during its `make_search`: if all members leave, it resumes from their final
  snapshot, which a job with `--seed` members lacks. A `--seed` joiner can miss the end of the job. The first joiners start `make_search` after the founder's. A joiner that crashes in
  `make_search` does not itself fail the job. The founder's `make_search` counts toward the timeouts of clients and tools.
- **Test.** `test_search_construction.py`, `FailureDetection.JoinerIsAdmittedOnlyAfterItsSearchConstruction`, `Program.DetectsUserCodeInTheOperationsOfObjects`.
