# The program generator

**Problem.** Every review found new wrong answers between the protocol and the user's types. The simulator does not run those layers,
and `sequential` shares them, so neither is an oracle.

| Decision | Options | Choice |
|---|---|---|
| Oracle | `sequential`; a C++ recursion; Python | Python walks the same hash-defined tree. It shares neither the codec nor the compiler's flags, and its integers do not overflow. |
| Random types | Mirror each type in Python; let the program compare | A task carries `make_sample<T>(id)` and counts whether it still equals a fresh one. The oracle expects the task count, so the type grammar needs no mirror. |
| Refusals | Accept any; accept none; one hazard per program | Accepting any refusal would let a library that refuses everything pass, and one hazard would hide the rest of its program. So three of four programs must be exact. |
| Lost witnesses | Random crashes; a directed one | A random crash must fall between the optimum's proposal and its checkpoint, about 1 ms of a 2 s run. The finder therefore kills its own node, once, 200 ms after the proposal. |

**With the fixes absent.** Against release 0.1.0 (86cb869), in `sequential` and under faults, 17 of seeds 0 to 23 are wrong with exit code 0:

| Kind | Seeds, for example | Symptom |
|---|---|---|
| Types identified by layout | 1, 2, 4, 14, 18, 20 | Constants cast to one type; a `Minimum` combined as a `Maximum`; a multiset combined as a set |
| The codec | 3, 6, 7, 10, 11 | A lost field, comparator or pointer; 69 to 181 distinct keys for 60 |
| A repeated task | 8 | The optimum is missing from the result |
| Numbers | 15, 19, 23 | Overflow, a weight of 0.75, NaN |

A program takes about 10 s of CPU time to build.

**With the fixes.** Of seeds 0 to 239, under 506 scheduled crashes and leaves, 184 were exact, 55 were refused with their hazard's cause, and one was
wrong. That one, seed 154, was a fault of the generator: its `set_up` left an array in the round uninitialized. It is exact with that corrected. At first any
error message counted as a refusal, so a crash in a program with a hazard would have passed. Each hazard now has an expected text.
