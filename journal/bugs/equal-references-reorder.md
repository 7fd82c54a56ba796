# Two references to one object reordered a client's writes

## How it showed

A model that tested e13a3b1 found it. A client started `named.write_async(1)` and then `created.write_async(2)`, where `created` had the
index of a chosen home. The register ended with 1.

## Cause

The second call went to the home directly, while the first was still on its way to the shard of the name.

## Fix

R86: clients and set-up code [ignore the index](chosen-home-reference-after-restart.md), so all calls on a name take one path. Two
further overtakings are closed: a call that waits for the route of its home keeps its position, and the rejection of a `create` releases no
call while earlier ones are being redirected.

## Cost

None beyond that of R86.

## Test

`ChosenHomes.EqualReferencesKeepTheOrderOfAClientAndOfSetUpCode`.
