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
| Number a module's objects by the memo of a pickler | Each node imports its own, so their order can differ. |
| **A path of indices and fields for a module, and the memo index for the search** | Chosen. All nodes load one pickle of the search, so its memo also names what closures and sets hold. |

A task may change such an object in place, as a board, or the object may hold a cache. The first needs the state to travel, and the second the identity, and nothing tells them apart.

| Option for a task | Outcome |
|---|---|
| A reference if two levels of fields are unchanged | It sent a board with a changed array as a reference: 860 for 256. |
| A reference if all fields are immutable and unchanged | Used before. An object with a list lost its identity. |
| Always a reference | Loses what `make_root` or a task has stored in the object for its children. |
| An error if the state differs | Refuses each task that refers to a search with a counter or a memo. |
| A reference and the state; the receiver assigns the fields that differ | Built first. It overwrote the receiver's scratch space: after `self.spins = self.lattice.spins`, 96,523 for 523,776. Updating containers in place would still split a memo from its index. |
| **A reference and the state; the receiver's own object if it has that state, else a copy** | Chosen. It changes nothing in the receiver. A copy gets the equality and the hash of its original, through methods that are added to its class. |

`is` on such a copy is still false, and a write through it does not reach the search. The root is restored in the same way before it is repeated.
The sender now makes that decision, at the spawn: see [tasks by value](python-tasks-by-value.md).

## The order of sets

`ORDER = list(NAMES)` in the caller disagreed with `NAMES` on a node, and a set of objects had another order on each node. The caller's hash secret cannot be given to a new interpreter, and an equal one would not
keep the order of a rebuilt set. Refusing every set would refuse most programs. So a pickled set that is rebuilt in another order becomes a subclass that iterates in the sender's order, and a module's set is replaced
unless its hashes come in the same order. Sets of small integers usually stay plain. A set that a task builds has the node's order, which [the comparison](caller-comparison.md) covers.
