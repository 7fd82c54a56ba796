# An `apply` that could not allocate killed all replicas

## How it showed

A model that tested e13a3b1 found it. A client's operation called `vector::resize(2^50)`. All three replicas exited, and every update since
the last snapshot was lost.

## Cause

`std::bad_alloc` was rethrown on purpose, because it can affect one replica only, and as a result would let the replicas diverge.

## Fix

R83: before the primary appends a batch with a user's operation or an `add`, it runs those operations on copies of their objects. The entry
lists the ones that could not allocate, and every replica fails them with `operation_failed` without running them. The shard's other
requests wait for the trial, so it sees the state that the entry will meet. A repeated batch or step of set-up code gets no trial, since
user code would run on a state that it never meets otherwise. A replica that fails to allocate after a successful trial still exits, as an
ordinary crash. A large accumulator is too costly to copy, so its operand is tried on the default value.

## Rejected

A limit on the size of an allocation would be deterministic, but needs a replacement of `operator new` in the user's program. Letting each
replica try and then agree on the outcome needs a replica to undo an entry.

## Cost

The primary runs each such operation twice, and handles one such batch of a shard at a time. The deferred updates of tasks get no trial.

## Test

`FailedAllocation` in `objects_test`, and `ClientRules.R83*`, in which only one replica lacks the memory.
