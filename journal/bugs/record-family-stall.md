# Proposals to many records evicted healthy nodes

## How it showed

A model that tested e13a3b1 found it. With 10^6 records, the job did not finish.

## Cause

Each poll with a change visited all records, and the repair sent all of them in one message each second.

## Fix

The spreader orders its records by their latest change, and keeps a position for each neighbor. An announcement has at most about 1,000
records or 256 KiB. A repair sends the latest changes and one further announcement in rotation.

After that, 10^6 records still took 72 s or more. In a profile with 300,000, 45% of the CPU time went to searches in trees by address, and
12% to a pass over all records in every view. Those trees are now hash tables, and the pass runs only in a view that rolls back a known proposer.
The executor frees the gateway's records. In single runs of three nodes on a loaded host:

| 300,000 records | Before | After |
|---|---|---|
| Wall time | 20.0 s | 4.9 s |
| CPU time of a network thread | 8.7 s | 3.1 s |
| Longest pause of one | 346 ms | 61 ms |

The script with 10^6 records took 24 s. Every node still caches every record, so `propose` takes several times the CPU time of `update_async`.

## Cost

In a large family, the repair of a lost announcement takes longer.

## Test

`test_proposals_to_many_records_evict_no_node`. An eviction fails it, and a miss of its limit of 20 s is an expected failure: it needs about 12 s of one CPU, which other
processes may share.
