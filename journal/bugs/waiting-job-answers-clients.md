# A job that waited for more nodes answered clients

## How it showed

A model that tested e13a3b1 found it. A job with 150 MiB of pending tasks resumed on three nodes of 100 MiB, and waited for more. It
acknowledged 100 increments. After a notice to all nodes, the register was 0 again.

## Cause

The object shards fitted and were loaded, and a task shard did not, which blocks every snapshot.

## Fix

R78, as for [a notice during a restore](leave-during-restore-loses-updates.md).

## Cost

Clients wait for as long as the job does. Monitors are still answered.

## Test

`ClientRules.R78*`.
