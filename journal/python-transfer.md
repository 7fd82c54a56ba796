# One description of a Python search

## Problem

Fifteen scripts got a wrong answer or a false refusal from the way in which a search reached the nodes. cloudpickle rebuilds a class after the constants that hold its instances, and omits some members.
The digest was the hash of another pickle, with its random ids, addresses and padding. Module variables and tasks each had a third and a fourth way to compare objects. Each listed the types that it knew.

## Options

| Option | Outcome |
|---|---|
| Rehash each set and dict after loading | Not built. It repairs the lookups, but not a named tuple that was made without its `__new__`. |
| Patch cloudpickle's reductions of classes | Not built. It needed four patches already, and its private functions differ between versions. |
| **Own shells for classes, functions, cells and members of enums, filled in stages** | Chosen. cloudpickle still reduces code, properties and modules. |
| Remove each unstable field from the digest's pickle | Used before. A pickle also shows which equal strings are one object, and hides what a reduction omits. |
| **A walk that describes each part** | Chosen. It is the digest of the search and of module variables, and it verifies the search and the first tasks. |

One function, `reduce_object`, takes an object apart for pickles, copies and descriptions, so that they cannot disagree.

- The walk is breadth-first and has no recursion. The elements of a set come last, sorted by the index that they have by then, or else by their contents to a depth of six. A tie can make an unchanged
  script differ, but never an edited one equal.
- The state of a library's object is in the digest, but is not verified. A library may normalize it in a pickle, and that would refuse ordinary programs.
- If the user has written `__reduce__` or `__getstate__`, the public data that those methods do not mention is compared too. A dropped lock or cache is mentioned, and a forgotten attribute is not.

A script held 21 kinds of objects of NumPy, SciPy, pandas, NetworkX, SymPy, Numba and the standard library, in the search and in tasks. All gave the right result. One was refused on its second run:
a SciPy distribution holds NumPy's global generator. An unseeded global generator is therefore sent by name.

## Jobs of 0.4.0

Their headers have the old digests, and their tasks the old encoding. Describing a stored pickle in the new way would refuse each job whose pickle had lost a member, and cannot compare a variable with a native handle.
So `_format_1.py` keeps the old digests and the old loader of tasks, and nothing else uses it. A stored job tests it.

## Cost

Seconds for `lifeline.run` on two workers, in three alternating runs at a load average of 30 to 50. The new figures include the further comparisons with the caller, and the job's new fingerprints.

| Search | 0.4.0 | Now |
|---|---|---|
| One task | 0.67 to 0.78 | 0.98 to 1.10 |
| 32,767 tasks with a list | 0.60 to 0.73 | 1.06 to 1.17 |
| It holds 100,000 lists | 1.3 to 1.6 | 4.7 to 5.5 |
| It holds 100,000 dataclass instances | 4.7 to 5.7 | 13.5 to 15.6 |
| A list of 2,000 searches | 1.0 to 2.2 | 3.2 to 3.8 |

An array of 100 MB and a dict of a million numbers took as long as before, within the noise, in two runs of an earlier commit. The time for many objects goes to Python code that runs for each: two
pickles, two descriptions, and a snapshot in each fork.
