# Each split doubled the records of set-up steps

## How it showed

A model that tested e13a3b1 found it. A table that set-up code had filled took 90 bytes per entry on 4 nodes, and 261 on 36.

## Cause

A record did not name its object, so both halves of a split kept all records, until the next set-up.

## Fix

R105: a record ends with the leading 16 bits of its object's id, and a split divides the records by them. Records of earlier releases lack
these bits, and stay in both halves. That alone left 148 bytes per entry in the test, so the command that expires sessions also frees the
records of an earlier phase.

## Cost

Two bytes per step, and a pass over the records in a split.

## Test

`SetUpSteps` in `objects_test`, and `test_table_of_set_up_code_keeps_its_size_when_shards_split`.
