# Python tasks by value

## Problem

A task was a pointer to its parent's object, and was pickled only when it moved. So a change after `spawn` reached the child, and a steal decided whether a task had an object of the search or a copy.

## Options

| Option | Outcome |
|---|---|
| Refuse a buffer that changes between two children | Used before. It saw only the first tasks, and no view. |
| `copy.deepcopy`, or a pickle, at each spawn | Not built. Both would cost more than the rest of a small task, also for an immutable one. |
| Skip the copy of an object with one reference | Not built. Python 3.14 borrows references, and the walk remains. |
| **A copier in C++ that shares what cannot change** | Chosen. Other types go through the reduction that a pickle uses. |

An unchanged object of the search stays a reference, and a changed one is copied. "Unchanged" needs a snapshot, which each process takes when it loads the search. That doubles the memory of its mutable arrays.

Deciding at the spawn is not enough. In `for spin in (1, -1): spins[i] = spin; spawn(spins)`, where `spins` is the search's own array of ones, the first child is a reference, and the parent then changes it.
So a reference stands for the initial state. It is checked again before each method, and a changed object is then rebuilt from its snapshot.

The check takes time in proportion to all that the object reaches. Two ways to avoid that were rejected:

| Option | Defect |
|---|---|
| Check a large object only now and then, once it has passed many checks | A board that first changes late would give a wrong answer without an error. |
| Count new entries of a dict as a cache | The assignment of a constraint solver grows in the same way. |

Nothing tells a cache from a board, so the user can: a class whose `__deepcopy__` returns `self` is neither checked nor copied. A search that needs `is` on a changed object is refused if its first tasks show that.

A copy of a set gets the hash table of its source. Rebuilding it would change its order, or need the slow ordered subclass. Long or nested immutable tuples are remembered in a table of 256 entries, so that
a path of pairs is not scanned to its root at each spawn.

## Cost

Nanoseconds of CPU time for each task of a binary tree, under `sequential`: the least of three runs, with both versions at once, at a load average of 50. Differences below about 15% are noise.

| Task | 0.4.0 | Now |
|---|---|---|
| A tuple of three numbers | 241 | 254 |
| A state of an Enumeration, a pair | 338 | 319 |
| A named tuple; a frozen dataclass | 498; 566 | 577; 661 |
| A tuple of up to 20 numbers; a path of nested pairs | 269; 220 | 368; 323 |
| An instance with two numbers | 365 | 899 |
| A list of 32 numbers; a set of 32; an array of 64, each already copied by the parent | 386; 588; 648 | 949; 1,556; 1,574 |
| A frozen instance of the search; a mutable one | 239; 237 | 307; 752 |
| A site of a ring of 100 mutable sites | about 200 | 13,600 |
| The same, with the `__deepcopy__` | 174 | 221 |
| A model with an array of 80 kB | about 200 | 5,300 |

The aim was that immutable tasks cost nothing. A flat tuple meets it. The others are not copied, but pay for the scan that shows them to be immutable.
