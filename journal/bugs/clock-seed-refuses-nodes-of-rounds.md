# A seed from the clock excluded nodes from any search with rounds

Found by a model that tested [the fix for rounds](open-gaps-of-state-fixes.md), which caused it.

- **Symptom.** `validate` calls `srand(time(nullptr) ^ getpid())`, and six nodes start together on a new directory. Some exit 1 for another problem, although nothing draws. So did members by `--seed` and `--hosts`.
- **Cause.** The problem of any search with rounds ended with the generator's state.
- **Fix.** If the state varies between two parses, and a forked child completes `set_up` and the first `make_root` without a draw, the problem ends with an empty list of states. That is equal for all commands, and makes the first set-up code append its states to the round.
- **Cost.** A `node` or `run --hosts` whose parser uses `rand` starts a new job with rounds 1.1 s later. With a varying seed, it runs `set_up` and `make_root` once more. Processes that do not parse lack the seed, as in 0.4.0.
- **Open.** A draw in the first round, and a `--seed` member of a job of `run`. Without `set_up`, the first `set_up_next_round` draws other numbers if another node repeats it, which [can fail the job](repeated-set-up-has-another-seed.md).
- **Test.** `test_nodes_with_different_varying_seeds_share_a_job_whose_later_rounds_draw`

| Option | Outcome |
|---|---|
| Only restore the trial | Not built. The `make_root` of a later round would draw other numbers on each node. |
| Reset the generator in all processes, or omit the state for `run` too | Not built. Repeated Monte Carlo jobs would silently be equal. |
| Exclude the state from the fingerprint, and send the founder's to each joiner | Not built. It would close all cases, but changes the protocol. |
