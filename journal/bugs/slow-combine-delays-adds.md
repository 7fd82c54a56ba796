# A slow `combine` delays an `add` beyond 10 s (open)

**Found by.** A model that tested [the fix for many workers](slow-combine-with-many-workers.md).

**Symptom.** With 32 workers and a `combine` of 200 ms, reads lacked an `add` for 25 s, and for 50 s before that fix. With 60 ms, one run gave 10.1 s.

**Cause.** By reading: an `add` commits with its task, so it leaves a worker only in a publication. R108 spaces those by `2 * worker_count * merge_duration`.

**Not fixed.** No fix was tried. An upper bound on that interval would weaken R108, and one checkpoint of 32 deltas would still take 6.4 s to merge.
A fix needs the workers to combine their deltas with each other, in parallel.

**Test.** `test_add_is_visible_within_10_s_with_a_slow_combine` is expected to fail.
