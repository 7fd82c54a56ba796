# Changes to imported Python modules

## Problem

A node imports the caller's modules from their files. After `parameters.SCALE = 7` in the script, it computed with the old value, without an error. Sending the public plain data
repaired that case alone. A replaced function, a field of a dataclass, a setter of `_scale`, and a file that was edited after its import all still gave wrong answers.

## The caller's own modules

| Option | Outcome |
|---|---|
| Pickle whole modules by value | No import runs on the node, so nothing can load a native library, and every unused variable must be picklable. |
| Refuse any difference from a fresh import | Sound, but it refuses a filled memo and `parameters.SCALE = 7`, which are common. |
| Update the node's objects in place | Used before for containers. Each further type needs its own update, and a `__reduce__` or a slot has none. |
| **Import, compare each variable by digest, and replace those that differ** | Chosen. What is unchanged stays the node's own, so an unusual type must survive a pickle only if it has changed. |

Replacing one variable would split an object that others share, such as a default argument, a sentinel or a key. So variables that share an object form a group, across modules, which
is one pickle and is replaced as a whole. Functions are values like any other, and are bound to the node's module. An object of a library, such as `os.environ`, is a reference by name. Its first
name was the shortest, which changed when the caller imported another module, and a job then refused its own second call.

Two cases cannot be decided, and are refused until the caller lists them in `process_state`. An object that cannot be pickled may or may not have been changed. A private flag
may be a setting, or say that a native library is initialized, which it is not on the node. The list is an option of the call, since adding an attribute to the search or to a module would make it another job.

## Libraries

The same comparison fails for libraries. They hold caches, thread counts and random generators that differ in each process, and a copy of `mpmath.mp` would not be the object that mpmath's functions use.
So a difference is refused, and only for the members that the user's source code names. A script and a module that use NumPy, SciPy, pandas, SymPy, NetworkX, mpmath, Matplotlib and pymatgen got no false refusal.
What a library's function stores in native memory, or in an object that the user never names, remains invisible, and the manual says so.

## Identity

A model that tested this found that the search's pickle still *copied* objects of a module. After `from model import IRON`, `ENERGIES.get(IRON, 0)` was 0 on the node. A stolen task lost the identity
of a sentinel in the same way, so that result depended on timing. The rule is now that a pickle refers to an object that every process already has, by the steps from a variable or from the search.

| Option | Outcome |
|---|---|
| Put the search into the groups | It replaces objects that have not changed, and does nothing for tasks. |
| Number the objects by the memo of a pickler | The order of a set of such objects depends on their addresses, so two nodes could swap two of them. |
| **A path of indices and fields** | Chosen. It does not lead through sets or the objects of libraries. |

A task refers only to objects that are equal only to themselves, and whose fields are immutable and unchanged, since its state may be an object of the search that it changes in place.
The first version compared only two levels of fields, and so sent a board with a changed array as a reference: 860 for 256. A receiver whose own object has changed rebuilds the initial state.

The order of a set of strings cannot be sent: the caller's hash seed is not known, and even an equal one does not keep the order in a rebuilt set.
