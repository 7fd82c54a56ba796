# An unused key type fails an upgraded job (open)

- **Found by.** A model that tested [the check of key types](upgraded-keys-collide-across-processes.md).
- **Symptom.** A job of e13a3b1 with 64-bit hashes as keys failed with `ambiguous_snapshot`, because a branch that it never takes has `std::int64_t` keys.
- **Cause.** The check uses the types that the program instantiates.
- **Why it is open.** The snapshot has the same bytes whether that branch has run or not. Without the check, a job that has taken it gives a silently wrong result, which is worse
  than a failure that keeps the saved work.
- **Test.** `KeysOfVersion2.AreAcceptedBesideATypeThatIsNeverSpawned`, an expected failure
