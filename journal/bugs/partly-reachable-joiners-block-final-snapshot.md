# Joiners that reached only some leavers prevented the final snapshot

**Found by.** A model tester, on real processes in network namespaces.

**Symptom.** Two replacements could not reach three of five leavers. None of seven jobs saved a snapshot.

**Cause.** A shard on those three got only the joiners as learners. A joiner then became the only voter, and evicted all three as silent.

**Fix.** A leaver that reaches both sides becomes a replica (R149). See [the stalled shard](rack-link-failure-stalls-shard.md) for the attempts and the cost.

**Test.** `PartialPartition.R149JoinersCannotReachThreeLeavers`. Without the fix, 29 of 40 seeds failed.
