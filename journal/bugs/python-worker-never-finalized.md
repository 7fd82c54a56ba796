# The result of a Python `make_worker` was never finalized

## How it showed

A model that tested 0.4.0 found it. A worker that was an open file had none of its 200 lines after the job.

## Cause

A cache held the worker, and a worker process exits without finalizing the interpreter.

## Fix

The process releases its workers and collects cycles before it exits, within the time that [destructors](worker-destructor-cut-short.md) have.

## Cost

One garbage collection at the exit of a process that has made a worker.

## Test

`tests/python/test_worker_finalization.py`.
