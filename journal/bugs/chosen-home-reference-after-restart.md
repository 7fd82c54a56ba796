# A client's reference named a home of a lost run

## How it showed

A model that tested e13a3b1 found it. A client kept the reference from `create(client, 0, Home{n})` across `lifeline restart`. A read hung.
Once another object had a chosen home, the reference used that shard, and two registers had one name.

## Cause

The sender trusted the home index in a reference, and the restart had taken back the shard with that index.

## Fix

R86: a client ignores the index, and learns each home from the shard of the name, once in each run. Its `create` returns a reference without
an index, so a stale one cannot reach tasks through an object. Tasks need none for their deferred updates
([R87](destroyed-home-stays.md)).

## Cost

The first operation of a client on an object that another caller created takes two more requests.

## Test

`ChosenHomes.ReferenceFromALostRunMeansItsName`.
