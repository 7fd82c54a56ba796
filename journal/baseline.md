# The baseline

The tag `baseline` is commit `62b8699684c1470a564770160eab4784acb74e72`, the first one with both a main job that
runs from start to finish on real processes and the command that times it:

    make build && benchmarks/main_job.sh

The script uses only the stable command line, checks every answer, prints each case's whole-process time, and
prints the total last. Its cases must not change. To time another commit's programs, pass their directory.

| Case (nodes x workers) | Tasks | What dominates | First run |
|---|---|---|---|
| `geometric_depth_16` 1x16 | 16,922,208,327 | The hash kernel | 15.3 s |
| `geometric_depth_16` 4x4 | 16,922,208,327 | The hash kernel | 9.8 s |
| T3L 1x16 | 111,345,631 | Start-up and sharing between workers | 0.097 s |
| T3L 16x1 | 111,345,631 | Start-up and remote steals | 0.210 s |
| Depth 8, 276 µs per task, 4x4 | 257,042 | Task time; the limit is 4.434 s | 4.502 s |
| Total | | | 29.9 s |

These times are from one run on 32 vCPUs of an AMD EPYC (family 26) that compilers were using too; the load average
went from 11 to 35, which explains the first row. Do not compare against them: build both commits and alternate.

The geometric cases are 80% of the total and already depend on little but the kernel, so a gain in the runtime
shows in the last three rows and hardly in the total.

## Three more cases

Tuning on bushy trees had hidden the gaps of the other kinds of search, so the script also runs a deep tree (T3 with tasks of 15 µs as 16 × 1, limit 3.86 s),
a table search (the 3 × 4 sliding puzzle with `spawn_unique`) and 500 rounds with a bound record. They are not part of `total`, which would otherwise
not be comparable with the tag. A commit that lacks a case's program skips it.
