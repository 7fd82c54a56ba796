# A constant was destroyed while a client moved its reference

## How it showed

A model that tested e13a3b1 found it. A client moved a reference between two registers, writing the destination first, while a round ended
in a job with 120 MB of objects. The constant was destroyed.

## Cause

The collector scans the shards in several calls, while clients are served. The reference moved from an object that was not scanned yet to
one that was.

## Fix

R85, an insertion barrier: before the scan, each shard begins to record which of the candidates occur in the argument of any operation, and
the collector takes those records after the scan. The record is an object of the group of set-up steps, so copies, snapshots and both halves
of a split have it. A shard without the record, as one that is newer than the scan, reports every candidate.

## Cost

Two more calls to every object shard for each scan.

## Test

`ConstantCollection.KeepsWhatAClientMovesToAnObjectThatIsAlreadyScanned` and `KeepsAllCandidatesIfAShardIsNewerThanTheScan`.
