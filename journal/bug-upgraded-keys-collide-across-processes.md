# An upgraded job takes -1 and UINT64_MAX for one key, if two processes spawn them

- **Found by.** A model that tested upgrades from e13a3b1.
- **Symptom.** The released build spawned the key -1. After the upgrade, the job spawned `UINT64_MAX`, and exited 0 with 1 task for 2.
- **Cause.** An upgraded job [keeps its form of keys](bug-negative-key-equals-unsigned-key.md), and the check for both kinds covers one process.
- **Not fixed.** The snapshot has the same bytes whether the earlier key was -1 or `UINT64_MAX`, and the two cases need opposite answers. A refusal by the
  program's types would also refuse every job with hashes as keys and the literal 0 for its root. Not tried: replicating the two flags, which would cover
  the keys that different nodes spawn after the upgrade.
- **Test.** `KeysOfVersion2.NegativeAndUnsignedKeysOfTwoProcessesDoNotCollide` is an expected failure.
