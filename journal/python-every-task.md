# Checks that hold for every Python task

## Problem

The [comparison with the caller](caller-comparison.md) runs a few hundred tasks. A later task could lose the identity of a changed object, keep a result in `self`, or read a setting that only the caller had,
and the job exited 0. Meanwhile the checks refused harmless set-up code, and made instances and the start slower than in 0.4.0.

A worker process now has a hook before each publication. A check there sees the effects of all tasks, costs nothing for each task, and user code cannot catch its exception.

## The identity of a changed object

| Option | Outcome |
|---|---|
| Give the child the original if that still has the state of its copy | Not built. A steal would again decide the answer. |
| Write the task's state into the original | [Built before](module-state.md#identity). It overwrote scratch space. |
| Rewrite `is` in the bytecode, so that a copy passes for its original | Not built. It would be exact. But it needs an assembler for each version of Python, Numba reads that bytecode, and a copy of a list has nowhere to name its original. |
| **Refuse the job once a task has a copy, if an `is` or an `id` may concern it** | Chosen. It agrees with the refusal for the first tasks. |

Most of the work was in what not to refuse. Each of these was refused by an earlier version, in an existing test or a generated script:

| Code | Rule |
|---|---|
| The `id` in the `__repr__` of a dataclass, and the `is` in this package's own `__eq__` | Only the user's functions count. |
| `site is self.sites[1]`, while another `Site` is copied | Operands are evaluated through attributes and subscripts, and compared with the copied objects, not with their types. |
| `self.handler.__self__ is self` | Two originals are no risk. |

A local variable has the values of all its assignments in the function, or the elements of the list over which it loops. Two parameters or parts of tasks remain unknown, so such a test is refused even if it concerns enum members. A version that accepted it for copies of lists and dicts gave a wrong answer in
`test_late_identity_test_of_two_variables_with_a_changed_dict_is_refused`, so it was dropped. The remedy, `==`, means the same for a class without `__eq__`.

## Cached properties

A change of a cached value can be seen only against its state when it was computed, so workers wrap `cached_property.__get__`. Computing the value a second time at the first spawn was rejected, since
it may be a solver. Arrays are kept as hashes, so a cached table does not double the memory of each worker, and the objects of libraries are skipped.

Instances in such a value cannot be references, since two workers may compute different ones. They travel by value, and equal the receiver's instance with the same plain attributes. A path of indices was rejected,
because `list({Site(i) for ...})` has another order in each process.

Those snapshots serve the check of set-up code. They do not decide whether a task gets a copy of the owner:

| Option for a changed cached value | Outcome |
|---|---|
| It changes its owner, so children get copies | Built in 023eaf64, and undone. A board was right, but [a view gave 0 for 256, a wrapped solver failed the job, and a table of 40 MB took 40 s for 3 s](bugs/python-cached-scratch-is-copied.md). |
| The same, except for values that hold a resource or start as an empty dict | Tried as a patch. It fixed the solvers, but neither the view nor the table. |
| **It is no change, as in 0.4.0** | Chosen, since the documentation recommends a `cached_property` for such objects. A board in one needs the check below. |

**A wrong guess** was that only a memo would be mistaken for a board, and that its copy would cost only time.

A board and scratch memory get the same writes, but only a board is read before it is written. So if a cached value has changed when a task with an object of the search is spawned, the comparison runs the first tasks again,
and before each one writes back, in place, what the cached values held at its spawn. That keeps views linked, and changes no result of scratch memory or a memo. The search is refused if both this run and the plain recursion differ from the nodes' run.
The plain recursion alone would refuse scratch memory that a parent uses across its spawns. The restoring run alone would refuse a value that mirrors state outside it.
Values with an object of a library, over 1,000 parts or an array of over 128 KiB are left out. The check costs two more forks at the start of such a search, and nothing for each task.
Restoring on the nodes too would give the right answer, but every task would then carry all scratch memory.

## State inside native libraries: open

The modes of NumPy, the warning filters and the limit of digits are sent. For a Fortran `SAVE` variable, the only general check would compare the writable segments of the libraries in the caller and in a new process.
Between two identical processes that had only imported NumPy, these words differed, without those that look like pointers:

| Library | Words | Differing | After one call of `eigvalsh` in one process |
|---|---|---|---|
| libc | 1,024 | 74 | 77 |
| NumPy's core | 17,408 | 164 | 185 |

So a setting cannot be told from noise or from the scratch space of an earlier call, and state on the heap would be missed anyway. Forking the nodes from the caller cannot serve other machines or a resumed job.
`test_state_that_only_a_late_task_reads_is_refused` remains an expected failure.

## Costs

CPU seconds of all processes, in three alternating runs at a load average of 100, before the watch also started from variables. Release 0.4.0 was not measured again.

| Case | Before | Now | Change |
|---|---|---|---|
| 2,000 instances that share 5,000 sites, which `make_root` does not name | 10.6 to 11.0 | 3.6 to 3.8 | Set-up code is watched only along the attributes that it names. |
| The same, if it takes their `len` | 10.3 to 10.9 | 6.0 to 6.3 | A number in each snapshot replaces a set of visited objects. |
| A search of one task | 0.90 to 1.05 | 0.67 to 0.72 | The build compiles the package to bytecode. |
| One that holds 100,000 instances | 17.1 to 19.6 | 13.8 to 14.6 | A native filter before `persistent_id` took the pickles from 2.8 to 1.8 s, and two short paths the description from 2.4 to 1.7 s. |

The measuring environment set `PYTHONDONTWRITEBYTECODE`, so three processes of each job compiled the package, which has grown since 0.4.0. That gain does not apply to a package from `pip`, which has its bytecode.
The process for the comparison now also starts before the search is pickled, which overlaps about 30 ms.

The rest of the large start is two pickles, two descriptions, two loads, and the snapshots of three forks. The regression is therefore only reduced. A description in C++ would be the next step.

**A wrong guess.** The first restriction to named attributes started only from the search. It would have missed a change through a global variable, a closure or the round, which the whole comparison had found.

**Fresh seeds of the generator.** Seeds 9000 to 9119 gave one false refusal, the `__self__` above. After its fix, seeds 12000 to 12119 gave 96 exact answers and 24 expected refusals.
