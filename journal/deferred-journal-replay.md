# A replay of client journals that is deferred to each update's round

This was an attempt to fix [the overwritten](bugs/repeated-task-overwrites-replayed-write.md) and [the skipped](bugs/replay-skips-update-after-task.md) updates. It was rejected.

## The prototype

The loader kept each step whose phase followed that of the snapshot. The shard applied it before its first request of that phase, which follows the phase's set-up code.
The pending steps were neither replicated nor saved, so it ran on one node only. Both expected failures passed:
`test_repeated_task_keeps_the_replayed_write_of_a_later_round` and `test_leave_on_slow_storage_keeps_an_update_of_a_value_that_tasks_have_stored`.

## The counterexample

Set-up code creates `gate` with 0 and `limit` with 1000. The task of the first round respawns itself until it reads 1 from `gate`. A client writes that 1.
In the second round it writes 2 to `gate` and 100 to `limit`. The node leaves without a snapshot, and `lifeline restart` follows. On real processes, over 6 s:

| Replay | A client's reads of `limit` | The second round |
|---|---|---|
| At the load | 100 | Does not start |
| Deferred | 1000, although 100 was acknowledged | Does not start |

Both stop because one step merges the two writes of `gate`. A client can repair that by writing 1 again, but only if it is answered.

- If clients are answered before the round, they read stale values, even of objects that only clients update. The replay at the load restores those.
- If clients wait for the round, they wait for all repeated work, and this job never ends.

## No order is right for every program

A step for each round would open this gate. But let the client write 1 and then 2 within one round, after the task has read the 1. The repeated task ends only if it reads 1 again,
and promise 3 lets no read after the second acknowledgement return 1. An equivalent execution would need the 1 to stay until the same read recurs, and the reads of tasks have neither a record nor an identity.
Likewise, if set-up code stores a clock's value and a client increments it, the repeated set-up code stores another value, so the client's step has no state to follow.
Only a snapshot, which saves the tasks together with the objects, restores such a run.
