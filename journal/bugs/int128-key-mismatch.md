# A 128-bit key and an equal narrower one were two keys

Found by a model that tested e13a3b1.

- **Symptom.** A search whose root spawned the literal 0, and whose tasks spawned `UInt128` boards, counted 1025 states for 1024.
- **Cause.** Only keys of up to 8 bytes were widened to one form.
- **Fix.** The form of an integer depends on its value alone, as for [negative keys](negative-key-equals-unsigned-key.md). An
  older job keeps its form, and is refused if its program spawns both widths.
- **Cost.** None.
- **Test.** `SpawnedKeys.IntegersAreOneKeyExactlyIfTheyAreEqual`, `DefectsOfVersion2`.
