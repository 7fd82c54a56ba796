# A witness that decodes slowly evicted healthy nodes

## How it showed

A model that tested e13a3b1 found it. Five proposals with a `std::set` of 8 MB caused seven evictions.

## Cause

To merge two bounds, the network thread decoded both records up to ten times.

## Fix

R106: a record's value precedes its witness in the encoding. `RecordOrder` decodes only the value, and the merge keeps the bytes of the
better record.

## Cost

None.

## Test

`test_proposal_of_a_large_witness_evicts_no_node`, and `EncodedRecords` in `objects_test`.
