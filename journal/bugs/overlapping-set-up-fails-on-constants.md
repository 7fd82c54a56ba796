# Overlapping executions of set-up code failed the job

## How it showed

A model that tested e13a3b1 found it. Set-up code stored the job's first constant on a leaver, and started again on another node before the
first execution had ended. The job failed with `already_exists`.

## Cause

The collector's calls were no steps of set-up code, so both executions created its registry. By the same mistake, the later execution could
scan after the other's code had overwritten a reference, and destroy a constant in use.

## Fix

The collector's read of the registry, its updates and its destructions are steps with numbers of their own. The outcome of a scan passes
through a step that returns the first execution's argument, so all executions make the same calls.

## Rejected

Accepting `already_exists` ends the failure, but lets a late execution overwrite a newer registry.

## Cost

The read of the registry is a log entry, in each set-up of a program with constants.

## Test

`ConstantCollection.OverlappingExecutionsBothStoreTheFirstConstant` and `LateScanDestroysNothingThatAnotherExecutionHasReadOrStoredAgain`.
