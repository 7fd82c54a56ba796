# Proposals to many records evicted healthy nodes

## How it showed

A model that tested e13a3b1 found it. With 10^6 records, the job did not finish.

## Cause

Each poll with a change visited all records, and the repair sent all of them in one message each second.

## Fix

The spreader orders its records by their latest change, and keeps a position for each neighbor. An announcement has at most about 1,000
records or 256 KiB. A repair sends the latest changes and one further announcement in rotation.

Every node still caches every record, so `propose` takes several times the CPU time of `update_async`. On a loaded host, 10^6 records took 72 s
without an eviction. That time stays a known issue; only tuning could lower it.

## Cost

In a large family, the repair of a lost announcement takes longer.

## Test

`test_proposals_to_many_records_evict_no_node`. An eviction fails it, and a miss of its limit of 20 s is an expected failure.
