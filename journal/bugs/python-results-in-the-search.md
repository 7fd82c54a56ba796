# Results in `self` were lost

## How it showed

A known issue of 0.4.0: a histogram or a set of visited states in the search gave a wrong result without an error.

## Cause

Each worker has its own copy.

## Fix

The search is refused if its first tasks change an initially empty attribute that `report` or the calling function reads afterwards, or if they give another result when they are repeated. A change by later tasks alone is still missed.

## Cost

The first tasks run twice more if they change the search.

## Test

`test_result_in_the_search_is_refused_if_the_caller_reads_it`, `test_set_of_visited_states_in_the_search_is_refused`, and for [later tasks](python-late-task-keeps-result.md) `test_result_that_a_late_task_keeps_in_the_search_is_refused`
