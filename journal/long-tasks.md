# Long tasks

## Problem

A task that calls a SAT or LP solver runs for minutes. It had no way to keep the solver between tasks, could not tell that other workers were idle, and could not end
a search that it had decided. Cube-and-conquer lost 41% of its solver time to leaves, and 26% with `is_leaving`.

## `should_split`

The node's state is one struct of atomics without pointers, which worker processes can share. Demand means a free worker or a waiting thief without an available chunk. The
reserve of chunks that busy workers keep does not count.

A task that only spawns itself again would see the same demand at once, and never advance if it checks before its first step.

| Option | Outcome |
|---|---|
| True only after the demand has lasted 10 ms | Not built. A task that asks once, at its start, would never split, and a preparation of 20 ms would still loop. |
| A delay that doubles after each split that leaves one task | Chosen. The first request is immediate, and the repeated preparations are logarithmic in the task's length. |

It is also true in a task that was rolled back, which would otherwise occupy its worker for nothing.

## `make_worker`

A bag is made for each round and after each rollback, and `check` makes one for each task, so it is the wrong owner of a solver. A pool in the program would move a solver between
threads, which breaks libraries with thread-local state. So each thread has its own, in a registry that the search owns. A space is wrapped in a class that appends the worker to
the calls that take one, so no traversal has changed.

## `finish`

| Option | Outcome |
|---|---|
| A flag in a global record, which tasks poll | That is what `Decision` does. Every pending chunk is still decoded, and a task that does not poll delays the end. |
| A special chunk | Not built: idleness, retirement and the bound would each need an exception for it. |
| A flag in the task shard, then in the view | Chosen (R243). |

The view gives every task shard a new term, so the existing rollback abandons running tasks and speculative transfers. Shards then drop their chunks, and the waves end the round
as usual. Each shard stores the flag with its drop, so a snapshot that lacks tasks says why.

Two things were missed at first. An abandoned task never confirms its provisional update, so a later read would fail the job: homes now confirm all values in a finished round.
And a thief could take the finisher's own children before the view: a node or a shard with the flag gives no chunk away.

## Cube-and-conquer

An interrupted call of a CDCL solver is lost with its node, since the learned clauses stay in the solver. The example therefore limits each call to 10,000 conflicts and halves the cube,
so its progress is a list of cubes, which it can hand over at any time. [Performance](../docs/performance.md#branch-and-bound-and-instances) has the cost of leaves.
