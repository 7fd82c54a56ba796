# An empty unordered container lost its buckets

Found by a model that tested e13a3b1.

- **Symptom.** A task with a reserved, empty `std::unordered_set` refilled it and iterated. The result depended on steals in 11 of
  25 runs.
- **Cause.** The encoder omitted the bucket layout of every empty container. The layout also lacked libstdc++'s rehash threshold,
  which `max_load_factor` resets, and which decides when a small table next grows.
- **Fix.** Only a container that is like a default-constructed one has no layout. The sign of the encoded load factor says whether
  the threshold is set; it is read at its offset in the ABI, since no member returns it. `check` compares states after `undo_move`
  without layouts, so that an emptied container equals a new one.
- **Cost.** 10 bytes for an empty container with buckets. A problem that holds one has a
  [new fingerprint](upgraded-job-refuses-its-arguments.md).
- **Test.** `BucketLayout.DecodedSetKeepsTheOrderOfTheOriginalThroughLaterOperations` applies equal random operations to a
  container and to its decoded copy.
