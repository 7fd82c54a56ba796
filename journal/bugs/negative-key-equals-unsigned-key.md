# The keys -1 and UINT64_MAX were one key

Found by a model that tested e13a3b1.

- **Symptom.** `spawn_unique` and `spawn_if_better` ran 2 tasks for 4.
- **Cause.** Every integer key was widened to 64 bits, which drops the sign.
- **Fix.** A negative key has a further byte. Keys cannot be converted, since their bytes do not show their type, so a job keeps
  the *key version* with which it began. Snapshot format 3 stores it. A node of an older job fails it with `ambiguous_snapshot`
  at a key that [may collide](upgraded-keys-collide-across-processes.md).
- **Cost.** A negative key is 9 bytes, and so takes about 45 bytes on its primary instead of 20. Every integer key costs one more
  load and branch.
- **Test.** `SpawnedKeys.IntegersAreOneKeyExactlyIfTheyAreEqual`, `KeysOfVersion2`,
  `test_negative_keys_of_version_2_are_not_visited_again`.
