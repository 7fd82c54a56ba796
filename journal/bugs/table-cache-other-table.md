# A lookup returned the remembered entry of another table

Found by a model that tested e13a3b1.

- **Symptom.** `find` in an empty table returned a value of another table of the same type.
- **Cause.** The cache that those tables share was keyed by the entry's hash alone. For a key of up to 8 bytes, XXH3 only XORs its
  seed into the key, so the hash had 64 bits of table and key together.
- **Fix.** The cache's key is the whole key of the home: table and hash. A worker's copies of bounds, constants and caches, which
  were tagged by 64 bits, now compare the whole address and the type.
- **Cost.** 8 bytes for each remembered entry, and two comparisons for each access to a local copy.
- **Test.** `TablesWhoseEntriesHaveOneHashRememberDistinctEntries` and
  `LocalCopiesOfAddressesThatDifferOnlyInTheLowBitsAreDistinct`.
