# A `Decision` with moves and keys ran on after its solution

Found by a model that tested release 0.4.0.

- **Symptom.** 15 s more, after a search of 10 s.
- **Cause.** The path of each waiting state was applied before the visitor saw that the search had stopped.
- **Fix.** After a batch that has ended in a stopped search, the bag asks the visitor first, and discards its waiting paths.
- **Cost.** Each worker replays one more path. The discarded states do not count as tasks.
- **Test.** `test_decision_with_keys_applies_few_moves_after_its_solution`
