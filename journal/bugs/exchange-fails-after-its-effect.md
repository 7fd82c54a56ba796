# A client's `compare_exchange` failed although it had taken effect

## How it showed

A model that tested the client's check of equal values found it before its release. An exchange of -0.0 for NaN on a register with 0.0 stored the NaN and gave `operation_failed`.

## Cause

If the values are equal but their bytes differ, the client asks with `encode_key` whether the job can compare them. That call ran on the later state, and the client passed on its errors.

## Fix

The job answers `unknown_operation` before it looks at the object. An error that concerns the later state thus means that the exchange has succeeded.

## Cost

One comparison of the opcode for each operation.

## Test

`test_exchange_that_has_taken_effect_succeeds_whatever_it_has_stored`. No test destroys the object between the two calls.
