# Changes inside the objects of libraries by `make_root`

## Problem

`make_root` and `find_initial_solution` run in one worker, so a change of the search refuses the job. But reads in NetworkX, SciPy, pymatgen and ASE fill caches, and all four scripts of a tester were refused.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Accept changes of private attributes | `add_edge` changes only `_adj`, and SciPy's read sorts the public `indices`. |
| Compare with `==` | A graph has none, and that of a structure ignores the order of its sites. |
| Accept a call whose result is used | `converged = optimizer.run()` would give a wrong answer. |
| Always repeat both methods in each worker | A heuristic of minutes would delay every joiner. |
| **Repeat them if a fork of the caller sees such a change** | Chosen. A cache and a real change are then both right. |

Two forks with different random seeds must make the same change, and so must each worker. The forks alone let a random choice between two bonds pass half of the time, with a wrong answer. The names and digests are in the job's definition, because a later call may not repeat the probe.

**A wrong guess** was that each method's own changes suffice. The check ignores an object that has changed before, so a second `add_edge` gave 16 for 24. The probe now describes all changed objects after each method.

## Cost and limits

A search with an object of a library takes one or two more forks at its start, of at most 2 s each. A cache of floats that another processor rounds otherwise fails the job. Set-up code cannot be repeated, since it has effects on shared objects. Nor can the roots of a list,
whose instances may share the object. Both are still refused, and the message names the remedy.

## Known caches

That limit refused ordinary scripts, and so did a read between two calls for one job. Of six objects with ordinary reads, five were refused in all three uses: three graphs, a structure and a sparse matrix. ASE's atoms were not.

| Option | Outcome |
|---|---|
| Ignore each `cached_property` of any library | Not built. Its value may be a solver or a board, and pymatgen's and SciPy's caches are plain attributes. |
| Repeat set-up code in each worker | Not possible, as above. |
| **List the caches of NetworkX, `pymatgen.core` and `scipy.sparse`** | Chosen. All 18 cases give the right result, with NetworkX 3.6.1. |

A name does not suffice for a public value, since `site.coords[0] += 1` changes only the cache. So such a value is a cache only while it equals what a shallow copy computes. A renamed attribute of a later version counts as data again, which refuses, and gives no wrong answer.
The check of set-up code drops these changes before it notes which objects had already changed. Otherwise a read in one round would hide a real change in the next.

Matplotlib's `rcParams` are a plain dict without side effects, so the nodes adopt them instead of comparing them. The dict of an unknown library may mirror native state, and stays refused.
