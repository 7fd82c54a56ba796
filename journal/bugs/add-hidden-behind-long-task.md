# A long task hid the `add` of an earlier task

## How it showed

A model that tested e13a3b1 found it. Reads lacked an `add` for 24.7 s, as long as the worker's next task ran.

## Cause

The monitor thread did not publish for a worker with deferred updates, since the running task might be changing them.

## Fix

`add` now excludes an inspection for the rest of its task, as `get_result` does for a large result. After a successful inspection, the updates
therefore all belong to completed tasks, and the monitor thread publishes them with those tasks. The script then measured 4.6 s.

## What stays open

A long task that has already called `add` shares its operand with the completed tasks. Separating them needs a copy or a `combine` for every
task, which was not built. A copy does not suffice, because an operand has no inverse with which to remove the published part, and a slow `combine`
would then delay every task. A search with its own `Bag` or a solution file allows no inspection at all.

Neither does a worker process. There the hidden updates are those since the worker's last publication, normally of at most 50 ms of tasks. These options were reasoned, and none was built:

| Option | Obstacle |
|---|---|
| A thread in the worker inspects the bag | It would run the user's serializers beside code that is not thread-safe. A Python task changes in place, and a native call may hold the interpreter's lock. |
| Kill the worker after some seconds, and repeat its tasks in smaller batches | Without any fault, that repeats tasks and `make_worker`, ends solvers, and can roll the node back. |
| Publish after each batch that has called `add` | The earlier tasks of the long task's own batch stay hidden. |
| For threads: a second operand for the running task, which the next task's first `add` combines | A container would be allocated and merged for each task. |

## Cost

A store and a comparison for each `add`. They were not measured.

## Test

`test_add_before_a_long_task_is_visible_within_10_s`, and the expected failure
`test_add_before_a_long_task_that_adds_first_is_visible_within_10_s`.
