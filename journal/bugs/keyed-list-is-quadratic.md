# A long list took quadratic time in a space with keys

Found by a model that tested release 0.4.0.

- **Symptom.** `--best 20000` had visited 7,513 of 32,768 states after 40 s.
- **Cause.** With keys, each new solution encoded and proposed the whole list, so that a repeated task would prune like its first execution.
- **Fix.** Only a process that repeats its tasks, as for `check`, does that. Others keep the rate limits.
- **Cost.** `check` of such a list is still quadratic. A worker prunes by the solutions of others up to one interval later.
- **Test.** `ResultLists.SearchWithKeysDoesNotEncodeItsListForEachSolution`, which counts encodings. It replaces an expected failure that compared CPU times.
