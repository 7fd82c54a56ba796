# An upgraded job takes -1 and UINT64_MAX for one key, if two processes spawn them

- **Found by.** A model that tested upgrades from e13a3b1.
- **Symptom.** The released build spawned the key -1. After the upgrade, the job spawned `UINT64_MAX`, and exited 0 with 1 task for 2.
- **Cause.** An upgraded job [keeps its form of keys](negative-key-equals-unsigned-key.md), and the check for both kinds covered one process.
- **Fix.** The snapshot has the same bytes whether the earlier key was -1 or `UINT64_MAX`, and the two cases need opposite answers, so the job must fail. It does, with
  `ambiguous_snapshot`, when it spawns a key whose bits another key type of the program reads as another value. Every process knows those types before `main`.
- **Not chosen.** A refusal by the types alone would include every job with hashes as keys and the literal 0 for its root. Replicating a flag for each kind misses the
  keys from before the upgrade.
- **Cost.** An upgraded job with both types fails at such a key even if it never spawns the other value. Beside an `int` literal, that is one 64-bit hash in 2^33. The saved
  work is kept, and resumes under a build with one key type.
- **Test.** `KeysOfVersion2`, `test_unsigned_key_with_the_bits_of_a_saved_negative_key_fails_the_job`
