# Returning to a Python instance

## Problem

A worker that returns to an instance calls its `make_worker` again, since that may configure a library. The call must give what a first one gives, although the first has changed the search.

## Options

| Option | Outcome |
|---|---|
| No further call | Built first. [Tasks had the settings of another instance](bugs/python-worker-settings-cross-instances.md). |
| Call it again | A list that it appends to grew with each return. |
| Restore the whole search, and call it | Built in d3271d74. A table that it fills once, behind a `functools.cache`, stayed empty: 0 for 672. |
| Call it, and restore only if the search then differs | Built in d1e4f489. [A consumed input and a lazy solver gave wrong sums](bugs/python-further-make-worker-differs.md). |
| **Undo the changes of the first call, call it, and put back those that it skips** | Chosen. The scripts of all these cases are exact. |

The unit of a change is an attribute of a plain instance, or a whole container. If the call skips one, its result is discarded, that change is put back, and it runs once more.
A call that raises may have lacked such a change, so all that it has not made are put back, and any that the next call makes again are undone for a further one.
An object that cannot be restored, such as a data frame with a new column, keeps all its changes, and the further call must leave it as it is. Refusing it at once failed `frame["b"] = 2 * frame["a"]`.

**A wrong guess** of the fourth option was that an unchanged search implies an equal worker. `options.pop("scale", 1)` leaves the same dict twice, and returns two values.

A cached value that the first call has computed is discarded if it has changed, or if it holds an object of a library, whose changes no snapshot shows. Its snapshots are released, or each return would leak a solver.
It stays if tasks have copies of its instances, which must remain equal to those.

A tester then [split scratch memory from a calculator](bugs/python-returning-worker-splits-scratch.md) that a task had cached. So a return first looks for an object that it would replace, and that other cached values, changed objects, global variables or a `functools.cache` still reach.
If there is one, it uses the fourth option, with that one's gaps. Undoing what the tasks have filled too was rejected, since nothing can undo their `functools.cache`.

## Cost and limits

Each return walks the objects that the process has created in its searches, restores the changed objects, and creates a lazy solver again. Global variables are not restored, nor is the position of `set.pop`, and a container that gets both a skipped and a repeated change loses the skipped one.
