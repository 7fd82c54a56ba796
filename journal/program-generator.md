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

**Values and keys.** Against release 0.2.0 (e13a3b1), in `sequential`, all of seeds 0 to 23 of `--family values` are wrong. Only a program's first difference is shown:

| Kind | Seeds | Symptom |
|---|---|---|
| The codec changes a class | 0, 4, 6, 10, 11, 16, 17, 18, 22, 23 | Other sums of the fields, with exit code 0 |
| An unordered container changes its order | 5, 21 | 8 of 12 copies keep it; a correct hash function is refused |
| Equal keys split | 2, 8, 14, 20 for integers of mixed types; 12 for a class | 36 and 72 distinct keys for 24 |
| A family merges keys | 3, 9, 15 | A struct that converts to a string loses its other field |
| A `char` array key | 1, 7, 13, 19 | The job fails |

It has no pattern for two bugs of that kind, `table_cache_other_table` and `cache_returns_replaced_value`, and none for upgraded jobs. Those have directed tests.

With the fixes of 0.3.0, new seeds in all four modes gave:

| Family | Compiler | Seeds | Exact | Refused with the hazard's cause | Wrong | Crashes and leaves |
|---|---|---|---|---|---|---|
| `values` | GCC 12 | 7000 to 7023 | 24 | 0 | 0 | 65 |
| `unpadded-values` | Clang 19 | 7100 to 7111 | 12 | 0 | 0 | 31 |
| `searches` | GCC 12 | 7200 to 7247 | 37 | 11 | 0 | 133 |
| `searches` | Clang 19 | 7300 to 7315 | 12 | 4 | 0 | 38 |
