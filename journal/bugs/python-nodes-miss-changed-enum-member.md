# Nodes missed a change to a member of an enum

## How it showed

A model that tested 4558818 found it. After `model.Element.IRON.charge = 3`, the result was 262,144 for 393,216.

## Cause

A member was described by its name. An ABC's registry and the attributes of an array subclass were not described either.

## Fix

These are variables of the module now.

## Cost

None.

## Test

`test_nodes_get_the_changed_members_of_a_module`
