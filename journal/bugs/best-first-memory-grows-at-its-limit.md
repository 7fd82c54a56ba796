# The memory of a best-first search grew without bound

Found by a model that tested 4558818.

- **Symptom.** With states of 64 KiB and 32 workers, a node grew by up to 200 MB/s once its queue was full.
- **Cause.** A full queue made the workers search depth-first. But each time slice and each publication put parts of the stack into the node's chunks, with their weak bounds as priorities. The worker then began
  another descent from the best state, which is a shallow one, and no descent ended.
- **Fix.** At the limit, the chunks of a stack get the earliest priority, and of equal priorities the newest runs first. A loaded chunk stays on the stack. A chunk's true bound is in its bytes, so the proven bound is unaffected.
  The same node now stays at 530 to 570 MB for 70 s, with a queue of 32 MiB and 200 MB of stacks. It had 1.5 GB after 25 s.
- **Cost.** A node whose queue is full probes none of the states that it loads.
- **Tests.** `BestFirstQueue.TimeSlicesAtTheLimitContinueOneDescent`, `test_best_first_order_stays_near_its_queue_limit`.
