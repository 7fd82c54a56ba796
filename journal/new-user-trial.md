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
