# A slow `combine` on 32 workers made leavers miss their notice

## How it showed

A model that tested [the bound on the backlog of merges](slow-combine-backlog.md) found it. With 32 workers and a `combine` of 40 to
60 ms, five of six leavers exited 1 after 10 s, and an `add` lagged by 30 s. The code before that bound is worse.

## Cause

By reading: the backlog is tested only between checkpoints, and one checkpoint holds up to 16 deltas per worker, which is 512 merges. The workers'
pacing has no sample of the merge time when a node starts.

## Fix

R144: if those deltas would take over 1 s to merge, a worker combines each small delta with its uncollected one, so a checkpoint holds one per
worker. Otherwise it does so every 20 to 250 ms, to measure the merge time. The node counts the merge time of its
remaining deltas, and splits or isolates nothing while that exceeds 1 s. The delay is at most 4 s, because a pause can inflate the samples.

On two loaded cores, 20 of 20 leavers exited within 2.2 s, and the job with 1 s of tasks and a `combine` of 300 ms took 9 to 16 s. The simulator models the workers and has no merge
time, so it does not cover the rule.

## Failed attempt

With samples only at the start of the process, 3 of 12 leavers still missed their notice. By reading, the first deltas are identities, which merge quickly.

## Cost

Each sample is one small merge. `lifeline-uts run --nodes 4 --workers 4 --tree T1XXL` took a median of 9.37 s (8.14 to 10.01) at 949d9c3 and 9.11 s (7.81 to 9.21) at e13a3b1,
in five alternating runs each on 32 cores. The 3% include all fixes between these commits, and are less than the spread of the runs.

With a slow `combine`, workers spend time on merges, and an idle worker or a joiner can wait up to 4 s longer for a split.

## Test

`test_node_with_32_workers_and_a_slow_combine_leaves_within_its_notice`, `test_slow_combine_of_a_small_result_evicts_no_node`,
`ResultCompactor.KeepsOneSmallDeltaIfItIsEager` and `WorkerRequests.HandoversWaitForTheMergesBeyondOneSecondButAtMostFourSeconds`.
