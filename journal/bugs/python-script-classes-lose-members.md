# Classes of the script lost members

## How it showed

A model that tested 4558818 found it. The members of an enum lacked their attributes, a Flag with 0 could not be loaded, a mixin gave 786,432 for 524,288, and registries doubled.

## Cause

cloudpickle sends only names and values of an enum, omits a member that equals its base's, and runs metaclasses again.

## Fix

`_shells.py` sends all of `vars(cls)` and each member's attributes, and runs no hook of the user.

## Cost

[The transfer](../python-transfer.md) has the cost.

## Test

`test_node_has_the_definitions_and_a_second_run_has_the_same_job[enums]` and `[class_members]`
