# Nodes that compute differently

[Declared derived data](declared-derived-data.md) has replaced most of this design.

**Problem.** A `make_search` that sorts by values of `sin` gave 10,268,935 for 10,349,536 when glibc used no FMA on one node. Of 65,536 arguments, these many give another value with
`GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-FMA4` (glibc 2.36):

| `sin` | `cos` | `tan` | `exp` | `log` | `atan` | `asin` | `expm1` | `pow` |
|---|---|---|---|---|---|---|---|---|
| 51 | 30 | 0 | 63 | 5 | 47 | 20 | 103 | 40 |

| Option | Verdict |
|---|---|
| Turn FMA off in every process | Slower, `fma` most of all, and it changes the results of suspended jobs. Versions of libm still differ. |
| Link one portable libm | The same objections. |
| Compare the processors' features, or samples of all of libm | It refuses every mixed cluster, and misses a file or a seed that differs. |
| Run the first tasks on each joiner, and compare them | Tasks may be long, random, or have side effects. |
| Record the calls of libm | It needs a wrapper on every call, and refuses an order that is equal although one value differs. |
| **Hash the search's fields, and sample libm only for what that does not account for** | Chosen. |

The fields account for the program's use of libm if all of them can be listed, `make_search` has set the processor's inexact flag, and the static initializers have not. Otherwise the use is in
private fields, in a static table or in tasks, and the functions that the program imports are sampled. That refuses some programs whose results would agree, such as one that calls `exp` only in a
heuristic. The alternative was a silent wrong count from a table that the first task builds, and `get_derived_data` is a remedy of one line. `tan` shows that a sample can miss a variant, so `exp` is always
sampled along. The clique, Ising and knapsack solvers import no such function. The library's one `std::pow` had to go, or every program would.

The agreement is a field of the view, not of the join request: a joiner without the job directory has no problem before its admission, and a slow `make_search` must not delay the
founding. It costs one view per job, and none for a program that derives nothing and imports nothing.

## What failed

- **Hashing every field.** `lifeline-uts` stores the hash kernel that it selected for the processor. So flags, enums and function pointers outside containers are skipped.
- **Weak references to the functions of libm,** which would also have worked in a static executable. mold made them ordinary imports, so every program seemed to use all of them, and needed glibc 2.35. The
  functions are now looked up by name.
- A class without a default constructor is not serializable, so the tables of `lifeline-uts` counted as private, and a geometric tree was refused on mixed processors. It now declares them.

A field that `make_search` leaves uninitialized would differ on equal machines. The stack is zeroed before the call, which covers [only some partly filled arrays](bugs/uninitialized-element-refuses-nodes.md).
