# A worker's destructor was cut short

## How it showed

A model that tested 0.4.0 found it. With a destructor of 0.3 s, all 200 buffered lines were lost and the job exited 0, with threads and with worker processes.

## Cause

An idle worker got the 100 ms that are meant for a running task. The destructors of all threads also shared one lock, and the launcher killed the remaining nodes 2 s after the first exit.

## Fix

Idle workers get the leave timeout, and the node warns if that passes. A worker process shares a flag with its template, which kills only busy ones. Destructors run in parallel.
A node that waits for them changes its thread's name, which tells the launcher to wait too. Waiting for every node would have let a stuck one delay each result by the leave timeout.

## Cost

A slow destructor delays the exit. The worker of a task that is still running at the exit is still not destroyed.

## Test

`test_slow_destructors_of_workers_complete_in_parallel`, `test_launcher_awaits_a_destructor_after_the_exit_of_other_nodes` and `test_destructor_that_exceeds_the_leave_timeout_is_reported`.
