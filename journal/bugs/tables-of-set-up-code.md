# Static tables that set-up code fills reach only one node (open)

**Attempt.** Commit 14ee00ac refused such programs by a trial: forked children ran the next round's first tasks with the old and the new bytes of each changed static variable, and the job failed if their outcomes differed.
It also gave equal draws of `rand` to every call of a `make_root` that sets a `thread_local` variable.

**Why it was not merged.** A model found five regressions in ten minutes, none of which needs a fault:

| Program | Before | With the attempt |
|---|---|---|
| Set-up code sets a static timer, and tasks append rows to a file | 84 rows | 336, since the trials run real tasks |
| Set-up code reorders a static table of moves | Exact | Refused |
| A large static table that does not change | 6.4 s | 19 s |
| `thread_local std::mt19937_64 generator(rand())`, first used by `make_root` | 4,096 distinct samples | 1,090, since all workers get one seed |
| A `make_root` of 1 s with `rand` and a `thread_local` variable, on 32 workers | 4.6 s | 32.5 s |

The first and the fourth are new wrong outputs of ordinary programs. The bugs that the commit fixed stay in the README's known issues.

**Test.** The expected failures `test_static_table_that_set_up_code_fills_reaches_all_nodes` and `test_each_call_of_make_root_draws_the_same_numbers`.
