# Definitions with one name were confused

## How it showed

A model that tested 4558818 found it. A key of a `slots=True` dataclass returned as another class, so a lookup gave 0 for 252. A moved task had a copy of a lambda: 1,399 walks for 972.

## Cause

The table of definitions kept the last of each name.

## Fix

The definition that its module has under the name keeps it, and the others get a number. A module's closures are references by path.

## Cost

None.

## Test

`test_keys_return_as_their_own_class_of_several_with_one_name`, `test_moved_task_holds_the_unchanged_objects_and_functions`
