# A cache returned a value that had been replaced

Found by a model that tested e13a3b1.

- **Symptom.** With four workers and private keys, about one `find` in 1,000 returned an older value than the preceding `insert`.
- **Cause.** An insertion gave up after 64 attempts to lock its bucket, and the old entry stayed. Growth had the same effect: an
  insertion could use the old bucket after its split, and a split could overwrite a newer value or revive an old one.
- **Fix.** An insertion waits for the lock, and checks under it that the bucket is still that of its key. During growth it first
  splits the parent bucket itself, so a key is never in two buckets.
- **Cost.** An insertion waits if the holder of its bucket has lost its core. Lookups are unchanged.
- **Test.** `NodeCaches.ReplacedValueIsNeverFound`, with one bucket and during growth.
