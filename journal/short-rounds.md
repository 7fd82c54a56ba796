# Short rounds

**Problem.** A search of 60 rounds with a `MinimumRecord` gained 1.6× on six cores. `round-search` reproduced it: an empty round took exactly 10.0 ms on one node, and 9.7 on 24, against 0.08 and 3.4 ms
without the record. The goals are 0.5 and 2 ms.

A round is two phases, the search and the set-up code, and each was a view and a wave over all nodes.

| Cause | Change | By itself |
|---|---|---|
| Idle flushes of deferred updates are 10 ms apart, and a round ends only after the flush of its proposal | A new phase resets that limit. | One node: 10.0 ms to 0.65 to 1.07 |
| The home waited 1 ms to share the commit of a delivery | Object shards commit at once. | 1 ms with replicas, by the timer |
| The planner ran twice for each view, and a wave started only 20 µs per member after it | A view that only begins a phase is not planned, and causes no plan. | Not timed apart |
| The wave waited for the commit of the sender's acknowledgement | Acknowledgements need not be committed (R37). Their loss only repeats a payload. | Two hops |
| The set-up phase needed a wave over all nodes | The result of a single task proves that its phase is complete, so only the tree root is asked (R37). The last phase still gets a wave, for the statistics and the checks. | 2 (N - 1) messages |

Together, the last four took a round on 24 nodes from 8.4 to 11.5 ms down to 4.7 to 5.8, and on four from 4.4 to 5.2 down to 3.3 to 3.6. The host had more runnable threads than cores, which
lengthens every hop. On a quiet machine a round takes 0.3 ms on one node, and 3.4 ms on 24, which misses the goal.

**Wrong guess: a phase whose input is not shared has a single task.** That holds for real programs, but not in the simulator, whose workload now says so itself. Its first answer forgot the keyed tasks that a
single task spawns, and `early done` failed 79 of 2,000 seeds.

## What remains

A round on 24 nodes is about 20 hops in sequence, and 209 TCP segments with data, from 256. The coordinator sends or receives about 80 messages (counted from the protocol), and half of its CPU time is in the kernel.

| Option | Why it was not built |
|---|---|
| No view for the set-up phase | It would halve the views. But homes, snapshots and the recorded set-up steps all take their phase from the view. |
| No wave for a search phase that never left its node | The wave runs beside the record's commits, and also carries the homes' checks (R28). |
| Announce no bound in the first 2 ms of a phase | Tried: 192 segments. A loaded host showed no gain in time, and short rounds would prune less. |
| With that, send `Accept` only to the majority that decided the previous view | Tried: 184 segments, and no gain that a loaded host could show. A silent voter would delay a view by a retry. |

Rounds of 20 ms of work scale 4.8× as 1 × 6, but 2.3× as 6 × 1. In a simulated trace of that, the tasks ran out after about 4.5 ms. The deferred commits of nodes that were still trying to steal, and two more waves, took 1.5 ms.

## The end of a job while nodes join

Each view cancels the wave, and no wave started while a view was being batched. With four joins every 20 ms, none started until a lease of churn made the coordinator defer views. It now also defers them after
its own workers have been without a task for 20 ms, for at most a lease. A busy job delays no join that way.

| Last task to done, 700 nodes growing to over 1,000, six seeds, **simulated** | Before | Now |
|---|---|---|
| Four joins every 20 ms, 50 µs one way | 434 to 693 ms | 19 to 23 ms |
| The same with 1 ms one way, and 250 µs of CPU time for each message | 103 to 156 ms | 102 to 149 ms |
| 100 joins every 400 ms on that network | 109 to 179 ms | 100 to 160 ms |

The command is `lifeline-simulator study --nodes 700 --workers 4 --group-size 4 --tasks 22000000` with the schedule `1s join 4 every=20ms repeat=250`. A coordinator without workers has only the earlier rule.

## The second after a child process

A round whose tasks start child processes still takes 1 s longer (child-processes.md). Releasing the output sooner needs proof that no child was signalled. An exit status is none: a solver can catch the signal, print
its best value and exit 0, and a shell hides the status of a pipeline. So the delay stays.
