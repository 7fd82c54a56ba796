# A paused node hid an `add` for over 10 s

## How it showed

A model that tested e13a3b1 found it. Reads lacked an `add` for up to 12 s.

## Cause

The checkpoint and the flush took 8.8 s, which left no time for the eviction of a silent replica.

## Fix

A busy shard flushes after five checkpoint intervals instead of ten. The reproducing script then measured a lag of 6.5 s.

## Cost

Twice as many flushes of a busy shard. Their time was not measured.

## Test

`test_add_is_visible_within_10_s_while_nodes_are_paused`.
