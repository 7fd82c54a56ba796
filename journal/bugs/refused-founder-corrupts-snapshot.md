# A refused founder saved what its own `combine` had computed

- **Found by.** A model that tested R168.
- **Symptom.** A node with another limit for `combine` resumed a suspended job. It was refused, but saved two snapshots first. A correct node then finished with 1,269 for 2,048.
- **Cause.** The founder combined the snapshot's pending operands and partial results as soon as its search existed, whatever its fingerprint.
- **Fix.** A founder that has its search, as under R168, compares the snapshot's fingerprint before it loads a shard. If that differs, it vacates the run and exits 1. On any node,
  partial results with a user's `combine` stay uncombined until the fingerprints match.
- **Cost.** A merge into an accumulator that was created before the match takes one more mutex.
- **Test.** `test_founder_with_other_derived_data_loads_no_snapshot`, `ProgramDeathTest.CombinesResultsOnlyAfterTheFingerprintHasMatched`.
