# A leave during a deep in-place tree misses its notice (open)

- **Found by.** A model that tested e13a3b1.
- **Symptom.** Three nodes of one worker searched a chain with a leaf of 5 ms at each level. At a depth of 10^7, they were not all busy after 30 s, and two of three
  leavers exited 1 at the end of their 10 s.
- **Cause.** A `MoveStack` counts paths, so the runtime never cuts it, and each checkpoint replicates all its frames.
- **Attempt.** A prototype cut the lower half of the frames off whenever they exceeded a sixteenth of the depth. Each part needs its own copy of the path, so the
  bytes stay proportional to the depth, and the limit only moves. One run each, on a host with a load of 60 to 100:

  | Depth | Version | Seconds until all nodes were busy | Seconds of three leaves | Largest leaver, MiB |
  |---|---|---|---|---|
  | 10^7 | Whole | Over 30 | 5.2, 10.7 (exit 1), 10.5 (exit 1) | 463 |
  | 10^7 | Cut | 9.1, 1.1, 1.6 | 1.2, 1.4, 3.7 | 1,104 |
  | 3 × 10^7 | Whole | Over 30 | 1.2, 1.4, 1.3; whether these nodes held the stack was not checked | 1,217 |
  | 3 × 10^7 | Cut | 15.2, 2.5, 2.8 | 2.3, 9.9, 9.9 | 3,427 |

  It is not kept: it needs up to three times the memory, and reaches the notice again at three times the depth. A fix needs chunks that share a path, which is a new
  format.
- **With [large values by reference](../large-values-by-reference.md),** the limit has moved without more memory for cuts. At a depth of 10^7, all nodes were busy after 4.6, 1.5 and 1.3 s, and the leaves took
  1.1, 1.4 and 0.7 s. At 3 × 10^7, that took over 30, 4.7 and 1.7 s, and the leaves 1.4, 2.8 and 10.1 s. Each is one run, under a load of 40 to 110.
- **Test.** `test_node_with_a_deep_in_place_stack_leaves_within_its_notice`, an expected failure
