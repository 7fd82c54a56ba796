# New-user trial

A language model made this trial, not a person. It had read `docs/` and the test's Slurm fixture, but nothing in
`include/`, `src/` or `examples/`, and the README and the tutorial did not exist yet. Times are wall-clock times of the
commands on a 32-core machine at a load average of 60 to 95. They leave out reading and typing, so they do not show that a
person needs under half an hour.

## The task

Count the site animals of the square lattice by nearest-neighbor contacts, starting from a sequential recursion
(Redelmeier's algorithm). lifeline was built and installed in the conda-forge environment (GCC 15.3), and the port was
built in a directory outside the repository. Those steps ran as root but wrote only to private directories. `submit`,
`status`, `report` and the nodes ran as the user `nobody`, on the private Slurm of `tests/cluster/slurm.py`.

| Step | Time | Outcome |
|---|---|---|
| Environment, build, installation | 5.4 min | After obstacle 1 |
| Build of the port | 8 s | After obstacle 2 |
| `check 16` | 17 s | Passed after 12 crashes and 13 leaves |
| `submit --max-nodes 6` of size 18, with one of two racks preempted after 9 s | Under 15 s | 1,540,820,542 animals, of which 540,832,274 are trees |
| The same with the tutorial's program and `--cpus-per-node 1`, so that three replacements join | 59 s | The same histogram; the report shows 3 leaves, no crash and 99.6% efficiency |

Both counts equal those of OEIS A001168 and A066158, as quoted in public source code.

## Obstacles

| | Obstacle | Cost | Fix |
|---|---|---|---|
| 1 | The build without root failed: `fmt::join` needs `fmt/ranges.h` in conda-forge's fmt. Debian's older fmt hid it, and CI did not run that build. | 2 min, with knowledge of fmt. A scientist would have been stuck. | The include; `.ci/run` now runs `make test-conda`. |
| 2 | A `Result` with a bare counter next to a histogram did not compile. The message named the fix, in the 15th of 25 lines. | One compilation | The tutorial uses `Sum<>`, and says which line to read. |
| 3 | No page said how the parts of a recursion map to the interface, or whether `execute` may take its task by value. | A guess, which was right | `docs/tutorial.md`; a phrase in `docs/api.md` |
| 4 | `animals 12`, the old command line, printed only "argument was not expected: 12". | One `--help` | The error now says that a subcommand is required, and lists them. |
| 5 | `check 12` took 14 s for a search of 0.12 s, and printed `quorum_lost` and two restarts before `INCONCLUSIVE`. Its faults had hit the nodes during start-up. | 14 s, and doubt about the port | A search that is predicted to end before the first fault gets no faults. The trials still compare the results. |
| 6 | The log of a preempted node has only Slurm's `error: *** JOB ... CANCELLED`, which reads like a failure. | A look at the report | `docs/clusters.md` explains it. |
| 7 | `status` of a finished job prints `finished`, and not where the result is. | A look at `docs/running.md` | The tutorial names `lifeline wait`. |
| 8 | `status` reports "rejected messages" in a healthy job, and no page said that this is normal. | Doubt | `docs/monitoring.md` |
| 9 | The first three progress estimates said 94%, 75% and 75% when 37% to 42% was done. | A wrong expectation of the end | **Only documented.** Over two whole runs of size 17, the median errors were 4.3 and 5.4 points, and the largest 28.9 and 8.4. The likely cause is that a population of 48 tasks misses the few large subtrees. |

After the fix of obstacle 5, `check 12` takes 0.4 s.

The first port, whose task held a `std::vector` and was copied into `spawn`, took 3.3 s of CPU time for size 15 where
the recursion took 2.0 s (one run each, different compilers). `examples/lattice_animals.cpp` keeps the state in fixed arrays.

## Keeping the manual true

`tests/cluster/test_documentation.py` needs no markers in the pages, so a new block cannot escape it. Every `cpp` block must
occur in a compiled file, and every `console` block is run. Generating the pages from the sources was the alternative; it
would have made the committed pages build products.

## Second trial: the shortened manual

A language model made this trial too. Until it had finished the steps below, it read only the README, `docs/`, two linked examples, `--help` and error messages, on Debian 12 with GCC 12. Slurm, conda and pip were not tried.

### Explaining the protocol

The first step was to explain a leave, and a restart after a kill of all nodes, from the manual alone. The order of the steps that it wrote down agreed with the source. It missed that each member of a new run
owns one of the saved task shards, which no page said. The larger gap was the reason why nothing is lost or counted twice: that had to be assembled from the table of terms and rules R7, R8 and R14. Each of the two
sections now has a paragraph on it. *Founder*, *contact*, *the tree*, *load*, *manifest* and *receipt* were used without a definition, the file `epoch` seemed to hold the view's epoch, and nothing said why two crashes need five nodes
if there are three replicas. All five diagrams parse and render with Mermaid 11.12.

### Ports

Each program compiled at the first attempt, against an installed copy. The schedule had 4 joins, 3 leaves and 2 crashes in 2.5 s, and a shorter run saw only its start.

| Search | Run under | Compared with |
|---|---|---|
| Hard squares on 7 × 7 sites, by particle count (1,280,128,950 states) | The schedule. Also a leave, a kill of all nodes, a leave of all, and two resumptions; a client's `fetch_add` survived the kill. | A transfer matrix |
| The 5 best states of a dense spin glass, in C++ | `check` for 30 spins; five `--instances` under the schedule; three time limits for 44 spins | Enumeration with NumPy, up to 30 spins |
| The same for 20 spins in Python with NumPy, and their energy histogram | The schedule, `check`, and a list of searches | The same best states, and the state count |
| The density of states of 25 spins, by Fortran with a `SAVE` array and a `COMMON` block | Worker processes under the schedule | Enumeration with NumPy |

All compared values were equal. Without `is_thread_safe = false`, the Fortran search was wrong, and `check` failed in its first schedule. `tools/demo.sh` passed in 8 s.

### Mistakes

About 65 deliberate mistakes followed, in command lines, C++ and Python. Most errors named the cause and the remedy. These did not:

| Mistake | Effect | Fix |
|---|---|---|
| Declaring the options, but returning `BranchAndBound(*this)` | `--best 5` was accepted and ignored. | A compile error, if the space has such a field named `options`. Another name, or a space other than the problem, **is not detected**. Reflection would find any name, but does not compile for every space. |
| Changing a Python list after `spawn` | A wrong result, and `check` passed, because its sequential run shares the list too. | **Only documented.** |
| A space without `goal` or `get_witness`, or with a `make_next_child` that is not `const` | A bare `static assertion failed`, although the tutorial promises a line with `lifeline:` | The assertion lists the required members. |
| A `make_children` that returns nothing | The optimum is None. | Documented, since None is also how a leaf returns. |
| `--time-limit-s` expires under `run` | The message said that a node was interrupted, and `--help` showed a default of 0, which the option refuses. | The help has no default, and the message names the limit. |
| `status` after a kill of all nodes | Only `no member of the job answers` | `docs/monitoring.md` says what to do. `status` gives up after 5 s, before it can tell that the run is dead. |
| `--best` with `--gap` | A clear error, but no page had the restriction. | `docs/skeletons.md` |
| A misspelled directory for `wait`, or for `node` without a problem | No output for 60 s, and then a clear error | Documented, since the job may be about to start. |
| An unknown option with a value | The error lists both words in reverse order, as in `2 --node`. In Python, it shows `--time-limit=3; see --help` for `time_limit=3`. | None |
| `--fugacity 1,5` for a `double` | The error quotes the range of a `double`, with 17 digits. | None |
