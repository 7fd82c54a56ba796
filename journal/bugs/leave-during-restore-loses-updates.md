# A notice during a restore lost clients' updates

## How it showed

A model that tested e13a3b1 found it. A job resumed from slow storage, and all nodes got their notice with 35 of 67 shards unloaded. The
loaded shards went on answering a client, no snapshot started, and 2,080 of 2,480 acknowledged increments were lost.

## Cause

No snapshot can start while a shard is unloaded, and leavers load nothing. The homes held clients back only during a final snapshot.

## Fix

R78: a home executes no request of a client, other than a monitor, while any shard is unloaded. The wait has no bound, so the home drops the
client's probes meanwhile, and the client repeats the opening of a session only after a probe has shown its loss.

## Rejected

Letting the leavers finish the load and save a snapshot helps only if both fit the notice.

## Cost

After a restart, clients wait for the last shard instead of their own.

## Test

`ClientRules.R78*` in the simulator, and `test_notice_during_a_restore_takes_back_no_update`.
