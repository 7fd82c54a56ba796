# Comparing a Python search with its caller

## Problem

A script calls a Fortran routine that fills a `SAVE` array, and then starts a search. The nodes are new processes, so they computed with an empty array, and the job exited 0. The same held for `globals()`,
`__subclasses__()`, views of arrays and the order of sets that tasks build. Each could get a detector, except the first, which matters most.

## Options

| Option | Outcome |
|---|---|
| Fork the local nodes from the caller | Not built. It is exact for `run`, but Slurm, a joiner and a resumed job would then silently differ from it. |
| Compare the first tasks one by one, with their spawns | Not built. A pivot that is taken from a set gives other children and the same result, so correct programs would be refused. |
| Let each node replay a recorded trace | Not built. Processors round differently, and a result may name its host. |
| **Solve the same complete subtrees in a fork of the caller and in a new interpreter** | Chosen. The result of a subtree is what the runtime promises to reproduce. |

A depth-first search of 30 ms in a fork, or up to 250 ms for 200 tasks, selects the subtrees. The native `sequential` cannot say which subtrees are complete, so that search is 60 lines of Python. A keyed spawn starts a subtree of its own.
Any exception, crash or timeout leaves the verdict to the job.

## What must not be refused

- Floats are compared with a tolerance, float keys are rounded, and of a witness only the leading value counts.
- A part of the result counts only if it is constant in the caller, and another one on the node, in 13 repetitions. That excludes times, process ids and random numbers. Equal results need no repetition.
- A count of tasks does depend on a pivot from a set of strings, and is refused: 139 on a node, and another number in the caller. That cannot be told from an order that the caller has stored, which gives a wrong answer.

## The first tasks from the root

Complete subtrees never include the root of a large tree, so state that only the root read was missed. Both sides now also run a prefix of the tree, with the children in the opposite order, and compare what it adds and
how many children it has. That is the second option above, with its defect: a pivot from a set gives another prefix. So a difference counts only if twelve further processes with other hash seeds agree with the node.
Sets of instances are ordered by the low bits of addresses, which address randomization leaves alone, so those processes also scatter their heaps. They start only after a difference.

The same prefix answers two more questions. Run twice in one process, it shows a result that depends on earlier tasks. Run without copies, it shows one that depends on an identity. The second is refused only if
running the children at once and after their parent agree. Otherwise the program reuses a buffer, and the copies are what it needs.

## The fork

`os.fork` hung in three of three runs while another thread multiplied matrices, in the fork handler of OpenBLAS 0.3.34. A caller with threads therefore uses `_Fork`, which runs no handler, and the child sets the
thread counts to 1. The child's inherited descriptors are made unusable, since a task could otherwise disturb a connection of the caller.

## Cost and limits

At a load average of 45, a run of one task took 0.46 to 0.58 s instead of 0.31 to 0.42 s, and one of 32,767 tasks 0.52 to 0.66 s instead of 0.32 to 0.46 s. With pymatgen, NetworkX and Numba it adds 0.5 to 1.7 s, for the imports
and the compilation. Tasks with side effects now also repeat in a run without faults.

It is a sample. State that only late tasks read is still missed, and remains a known issue. Two of its checks [now cover every task](python-every-task.md).
