# Worker processes

## Problem

Energy functions are often Fortran with `SAVE` arrays, or Python. On threads, a low-autocorrelation search in Fortran gave the energy 27 for 39, and NumPy ran four times
slower on four workers than on one. One node for each core avoids both, but 1,000 machines would be 64,000 members, and a crash of user code would cost a replica.

## Where to cut

| Option | Outcome |
|---|---|
| At `WorkerBag`: the worker loop stays in the node, and calls a proxy | Chosen. That interface already exchanges bytes, and the scheduler, pacing and publication code have no second version. |
| At the scheduler: the worker loop runs in the process, on shared `WorkerRequests` | Not built. It has no round trip per batch, but workers would write to the node's scheduling state, so a killed one could leave a claimed share behind, and a stray write could damage it. |

A prototype of the first took 1.08 times as long as threads. It put a whole publication into one reply, and hid crashes inside the proxy by replaying requests. Neither is needed.
The node's thread applies a publication only once it has all parts, so a lost process is an exception, after which the thread loads the chunks that it holds again. That also covers every
later use of the bag. The best-first order, which came at the same time, lets a worker hold several chunks; reloading only the latest loses tasks, and `test_best_first_search_loses_no_queued_task` then counts 58,755 of 65,535. At first that test passed without the reload. The cause was a
second, unshared copy of the signals that a merge had left, so no worker ever saw an earlier chunk, also with threads.

## Round trips

One takes about 18 µs, so batches last 4 ms in place of 0.2 ms. That alone left 2,850 requests in 1.4 CPU seconds of 15 queens on four workers, where 350 batches would do. A trace showed two causes:

- A batch above 5 ms counted as a long task, and made the worker isolate its next ones. The threshold for a batch of several tasks is now 25 batch durations, which is the same 5 ms for threads.
- A batch grew fourfold at most, so each new chunk began with five short ones. For processes it grows 32-fold.

The two changes were not timed separately. The host was overloaded, so [the figures](../docs/performance.md#python-and-worker-processes) are CPU times. Large maps miss the goal because a process cannot move its entries into the node's tables, and
encodes them instead. Short rounds miss it because each chunk costs three round trips or more, and each round one to make the bag.

At first each such encoding was an ordinary delta. Its rate limit let the private maps outgrow the cache, and the final merge got every key once for each worker. The node's threads now merge them into one
table for each checkpoint. For 10^7 tasks and 10^6 keys on 16 workers of a loaded host, that took the CPU time from 6.7 to 7.9 s down to 4.4 to 4.6 s, against 2.4 for threads, and the largest process from 460 to 580 MB down to 170 to 200.
The elapsed time fell from 2.3 to 2.6 s to 1.5 to 2.6 s. What remains is serial: the merge under the lock of user code, and the decoding for `report`. A map of built-in types would need neither.

Inspecting a running task from a second thread, as the monitor does for threads, would run the user's serializers beside `execute`, and needs Python's lock. So the tasks behind a first long task wait for it.

## The template

| Option | Outcome |
|---|---|
| Fork it before the node has threads | The prototype's way. A killed template could not be replaced, and the node would have to exit. |
| Execute the program again | Chosen. The node can restart it at any time, and an interpreter can be the template. `main` runs once more, as it does under `run`. |
| No template; each worker runs `make_search` | Used only if `make_search` leaves a thread or a child behind. A fork would hang at its first use of that thread, and share the child's pipes. |

A model that tested the first version got two wrong answers. In a `main` with two jobs, the second job's template served the first job's search; a later job is now refused. And `combine` read a static
variable that only the template's `make_search` had set. The node now runs `make_search` too, unless the template's check has shown that it changes no static variable. That doubles its time and memory.

`PR_SET_PDEATHSIG` fires when the parent *thread* ends, so the template instead has a pipe whose closing sends it SIGKILL. The workers use `PR_SET_PDEATHSIG`, since the template has one thread.

A node delays its output by 1 s while it has children ([child-processes.md](child-processes.md)). Each worker now applies that test to itself, and sends the time with every message. At first the workers inherited the
template's time, which always has children, and every job took a second longer. An existing test of inherited children found that, when run with `LIFELINE_WORKER_PROCESSES=1`.

## User code in the node

Replicas need `combine`, serializers and operations, and the node ran them on its pool and worker threads. A `combine` with static scratch memory then miscounted.

| Option | Outcome |
|---|---|
| Run them in a worker process too | Not built. Each operation would cost a round trip, and a lost process would lose the state of a replica. |
| A lock in `UserCodeScope` | It would deadlock. A worker thread is in such a scope for its whole life, and `encode_result` waits in one for a strand that needs another. |
| One thread for all strands | Workers merge their own deltas inline, and snapshots would wait behind a slow `combine`. |
| **A lock at the three type-erased entries** | Chosen. No caller can reach the raw function, and the lock encloses only user code. Its price is that large maps are merged on one thread. |

The reducers of Python searches are the library's, so those nodes take no lock.

## Naming the task

A task that keeps crashing must fail the job, while any number of kills must not. A handler can describe the running task, but none runs for SIGKILL, a bag has no such task, and the heap may be corrupt.
Publishing after each lost task would take 100 s for the 5 million tasks of 50 ms. So the lost tasks run in 64 batches, and each crash narrows them down: four crashes reach one task of 16 million. A fresh process then prints it.

The count belongs to the contents of the chunk, and progress erases it. A crash that follows an update of an object needs a rollback, which would return to a checkpoint up to 0.8 s older, with other chunks. So a checkpoint precedes it.

Rolling back after every crash would be simpler, but kills the long tasks of all other workers. Never rolling back leaves provisional values whose task may not repeat them.

## Caches

Each worker has its own. A shared `WordStore` has a lock in each bucket, which a killed writer would keep, and all entries of a lost worker would have to be hidden from running tasks. A search that prunes
by a transposition table therefore repeats more work than with threads.
