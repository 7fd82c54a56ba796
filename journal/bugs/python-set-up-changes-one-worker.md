# `make_root` and `set_up` changed one worker's search

## How it showed

A model that tested 4558818 found it. With `self.weight = 1` in either, two workers gave about 512 for 1,024.

## Cause

Only one worker runs them.

## Fix

`_changes.py` compares the search and the globals before and after each such call, in the comparison and in the job. It refuses a change to a name that this method and another one use. Code that tasks also call may change its memos and scratch space.

## Cost

A comparison of the search with its snapshot, twice for each call.

## Test

`test_change_by_a_method_that_one_worker_runs_is_refused`, `test_root_may_use_the_caches_and_the_scratch_space_of_tasks`
