# Each split doubled the records of set-up steps

## How it showed

A model that tested e13a3b1 found it. A table that set-up code had filled took 90 bytes per entry on 4 nodes, and 261 on 36.

## Cause

A record did not name its object, so both halves of a split kept all records, until the next set-up.

## Fix

R105: a record ends with the leading 16 bits of its object's id, and a split divides the records by them. Records of earlier releases lack
these bits, and stay in both halves. That alone left 147 bytes per entry, so a primary also frees records of 64 KiB or more once their phase
has ended. A first version left that to the command that expires sessions, which never named the phase, and would have come seconds late.
An entry now takes 40 bytes on 4 nodes, and 41 on 36.

## Cost

Two bytes per step, a pass over the records in a split, and one log entry after a large set-up.

## Test

`SetUpSteps` in `objects_test`, and `test_table_of_set_up_code_keeps_its_size_when_shards_split`. The latter has 4,000,000 entries instead
of 1,800,000, because without the records the smaller table no longer splits.
