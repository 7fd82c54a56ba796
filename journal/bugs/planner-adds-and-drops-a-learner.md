# The planner added and dropped a learner in alternate views

- **Symptom.** With a small rack, the placement of a task shard never settled.
- **Cause.** The shard chose its surplus replica again in each plan, by other loads than those that had started the move. That choice excluded the learner.
- **Fix.** Every shard records which backup its learner replaces, as those of the pools already did (ba89c0b). That also deleted the separate choice for task shards.
