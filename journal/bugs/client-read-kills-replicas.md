# One `read` of `lifeline client` ended all replicas

**Found by** a model that tested 4558818.

**Symptom.** The JSON form of a sparse histogram did not fit into memory. The client repeated the read in each run, until no node was left.

**Cause.** `describe` runs on every replica, but had neither a trial nor a limit.

**Fix.** It has both.

**Cost.** The primary formats the value twice, and a shard tries one such batch at a time.

**Test.** `ShardLogTest.DescriptionThatIsTooLargeFailsOnlyItsCall`.
