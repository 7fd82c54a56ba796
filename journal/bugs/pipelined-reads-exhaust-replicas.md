# Pipelined reads exhausted all replicas of a shard

## How it showed

A model that tested e13a3b1 found it. `lifeline client` sent 1,000 reads of an accumulator of 1.6 MB. All three replicas died with
`std::bad_alloc`, and the shard was lost.

## Cause

The limit of a reply applied only to the opcodes `read` and `read_constant`. The tool reads with `describe`, and `get_or_insert`,
`compare_exchange` and a user's operations had no limit either. Every replica builds and keeps the reply to a client.

## Fix

R81: a batch ends at the first operation that finds 2 MiB of results, whatever its opcode, and the reply is marked as partial. The shard
refuses the session's later batches until one states, by `lowest_outstanding`, that its sender has seen the partial reply. The sender then
sends all refused calls again, in order. The mark is the first byte of the kept reply, so the state of a session, and the snapshot format,
are unchanged. One result of a user's operation may have 64 MiB; a larger one is `too_large`, and changes nothing.

## Cost

Beyond 2 MiB of results, a sender has one reply per shard in transit instead of four.

## Test

`LargeReplies` in `objects_test`, and `test_memory_of_the_replicas_stays_bounded[pipelined]`.
