# A best-first search replayed its queue after the target

Found by a model that tested 4558818.

- **Symptom.** A space with moves ran 43 to 99 s after its target was met.
- **Cause.** Each queued state was reached by its moves before the visitor could prune it.
- **Fix.** Before it starts a state with moves, the bag compares the queue's best bound with the threshold, and drops the whole queue if that misses it.
- **Cost.** One more visitor for each queued state with moves.
- **Test.** `BestFirst.QueueIsNotReplayedAfterTheTarget`.
