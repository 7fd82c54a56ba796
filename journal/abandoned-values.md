# What a job reads of the updates of tasks that `finish` has abandoned

## Problem

A task stores 100 in a record, and another calls `finish`. The first task's result is discarded, and nothing repeats it. Three programs then showed three failures, without any fault:

| The next round | 0.4.0 | With a guard on every such read (67cb54ca) |
|---|---|---|
| Prunes by `read` of the record | Wrong answer | Fails with `rolled_back_update_read` |
| Only looks at the record | Works | Fails likewise |
| Prunes by `read` of a register | Wrong answer | Wrong answer: 9 for 5 |

The runtime cannot tell the first two apart, since each reads a value and adds to its result.

## Options

Only the guard and the chosen rule were built. The others were reasoned.

| Option | Verdict |
|---|---|
| Undo the value at the finish | Clients would see a record get worse. A search whose timer finishes it, and whose `report` reads what its long tasks have found, would report nothing. |
| Hide it from tasks and from all set-up code | That `report` again gets nothing. |
| Hide it from tasks, and show it to all set-up code | A round would count the solutions of one value, and `report` would print the count beside another. |
| A read by set-up code confirms it | Set-up code that only logs the value would bring the wrong answer back. |
| Hide it even if a task of the finished round has read it | That task may have called `finish` because of the value, which the next round would lack. |
| **The first reader decides** | Chosen. |

## The rule

`finish` promises only some of the tasks, so a job is right if it equals an execution in which the abandoned tasks never ran. That holds as long as nothing that has committed has read their values.
A later task's `read` therefore omits them, and from then on so does set-up code. If set-up code or a committed task has read such a value first, no execution of whole tasks matches the job.
The read then returns the value, and R28 guards it.

The object keeps the value for clients and for reads without a guard. Beside the mark, the home stores the best value that the job has read, and the best later update, so that a task reads its own updates.
A wrong first guess was that the existing note of a provisional read would do. A better update erases that note, although the task has acted on what it read.

## Cost

Reads that omit a value are noted, and so end their batch, only until the first note has arrived, or while a later update is uncommitted. Nothing was timed.

## Open

- Set-up code that reads an abandoned value and passes it on as a bound still prunes by it. The runtime cannot tell that from taking the value as the answer.
- A task's `read` after such a read fails the round, also if it does not prune.
- The home does not compare the values of a register that holds no number, because reads would run user code on the network thread.
