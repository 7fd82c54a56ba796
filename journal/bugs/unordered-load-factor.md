# A container with a changed load factor could not be decoded

Found by a model that tested e13a3b1.

- **Symptom.** After `max_load_factor(0.5)` on a filled map, the job failed at the first steal, and blamed the hash function.
- **Cause.** Lowering the factor does not rehash, so the container held more elements than its factor allows. The decoder set the
  factor first, and its insertions rehashed. It also turned one bucket into two.
- **Fix.** For such a container the decoder inserts under an unlimited factor, and sets the real one last. Snapshots that failed
  to decode now resume.
- **Cost.** None.
- **Test.** That of [the empty container](empty-unordered-order.md), and `BucketLayout.OverloadedContainerOfVersion2IsRead`.
