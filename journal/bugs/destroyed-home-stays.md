# The name of a destroyed object with a chosen home took no `add`

## How it showed

A model that tested e13a3b1 found it. Set-up code destroyed an accumulator with a chosen home, and the next round's tasks added to its name.
The job failed with `has_home`, where `sequential` gives 5.

## Cause

The name stays bound to the home. A deferred update has no caller that could be redirected, so the shard of the name could only fail it.

## Fix

R87: that shard holds such updates as replicated state, and its primary passes them to the home through an exactly-once channel. So the
error `has_home` is gone for live objects too. A node is not idle while it holds one, no round ends while a shard that might is unavailable,
and each payload counts as a transfer for the waves. The hop is never repeated, since a name keeps its home.

## Rejected

Unbinding the name in `destroy` breaks the program that goes on using the reference from `create`, and races with the homes that clients
have cached.

## Cost

A deferred update by a plain name takes one more commit. A name keeps its home after `destroy`, with a record of about 40 bytes, so a later
`create` cannot choose another. A snapshot can have objects of the hidden group 10.

## Test

`ChosenHome.R87*` in the simulator, whose check of snapshots now covers the channels of object shards too.
