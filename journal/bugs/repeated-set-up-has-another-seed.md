# Repeated set-up code draws from another seed (open)

Found by a model that tested [the fix for seeds from the clock](clock-seed-refuses-nodes-of-rounds.md), fa6bbcbe, which caused it.

- **Symptom.** `validate` seeds `rand` from the clock, `node` founds the job, and the search has rounds but no `set_up`. The first `set_up_next_round` stores a drawn number in a register, and its node is killed before it returns. The job failed with `nondeterministic_set_up` in 3 of 3 runs. An earlier commit finished 2 of 2.
- **Cause, by reading.** Neither the problem nor round 0 has the generator's state, so the node that repeats the code draws from its own seed. `may_draw_in_first_round` does not try `set_up_next_round`.
- **Fix.** None was tried, because it was found too late for a fix to be tested. Undoing fa6bbcbe would again refuse nodes without any fault.
- **Test.** The expected failure `test_repeated_set_up_code_draws_the_same_number`.
