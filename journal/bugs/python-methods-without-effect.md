# Methods were silently unused

## How it showed

A model that tested 4558818 found it. A skeleton's `make_worker` was never called: the optimum was 0 for 8. Neither was its `report`. A `make_children` without `return` gave the optimum None.

## Cause

Nothing looked at them.

## Fix

A skeleton calls `make_worker` before its other methods. A method of another kind of search is refused, unless the user's code calls it. So is a `make_children` that can only return None.

## Cost

One more call for each method of a skeleton that has `make_worker`.

## Test

`test_skeleton_calls_make_worker`, `test_method_without_an_effect_is_refused`
