# CI keeps builds away from real nodes

## Problem

CI refused 8e0a7484 after 2,226 s on 32 CPUs, for two cluster tests and the TSan stage, whose output was cut off. `make test` stopped at the first failing suite, so the Python and outage tests never ran.
The cluster tests had run at a load average of 35 to 61, beside clang-tidy, compilers and the ASan simulations. Lint alone took 2,225 s.

## Failures

| Failure | Cause | Change |
|---|---|---|
| A healthy node left as a straggler | [A bug](bugs/busy-voter-makes-straggler.md) | Fixed in the system |
| Two kills of a worker, instead of four | A worker limits its publications by their measured cost, which load raises. | The test runs further jobs until all four have occurred. |
| A job ended before the test's second fault, under ASan | The job had a fixed length. | Its leaves are slow until the faults have occurred. |
| A late result under TSan | A result of 5 MB takes 2.2 s of CPU time there, and 0.1 s in the release build. With a quarter of a CPU for each node, 23 of 24 runs took 5 s or more. | Sanitizer builds get 25 s. The release build keeps 5 s. |
| Two unit tests under TSan exceeded 120 s, at a load average of 90 | They take 1 and 10 s in the release build. | Sanitizer builds get 900 s, and three times the default timeout of a wait in a cluster test. |
| Ten blocks of seeds exceeded 600 s, at a load average of 110 | A simulation checks its deadlines in simulated time, so this timeout only ends an endless loop. | 1,800 s |

Either of the two TSan rows may have been the failure in CI. One earlier result that came 18 s late did not recur in 46 runs, whose latest came after 7.2 s.

## Options

| Option | Verdict |
|---|---|
| Everything at once, with builds at nice 19 | The earlier design. With autogroups a nice value counts only within a session, and it protects neither the disk nor a CPU's other hardware thread. |
| Rerun a failed test | Rejected: the first failure above was a real bug. |
| **Two phases: builds, lint and CTest, and then the suites with real nodes** | Chosen. The second phase runs three suites at once, since most of their tasks sleep. |

## Lint

clang-tidy 22 does not match the declarations of system headers. Its new checks that the code fails are disabled, so none of version 19 is lost.

| File | CPU seconds with version 19 | With version 22 |
|---|---|---|
| `straggler_detector.cpp` | 23.5 | 8.3 |
| `process_search.cpp` | 22.6 | 11.3 |
| `slow_node_test.cpp` | 81.1 | 17.2 |

No single check takes over a fifth of the remaining time. Unity builds were not tried, since names in anonymous namespaces would collide.
