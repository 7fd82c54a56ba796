# A disconnected Ising instance failed under `--instances`

Found by a model that tested release 0.4.0.

- **Symptom.** With `--window` or `--best`, even four spins gave "does not support a search with rounds".
- **Cause.** Each component is a round, which an instance cannot have.
- **Fix.** The `make_search` of an instance uses one tree if at most 24 spins are outside the largest component. Deciding that in `validate` would have changed the encoded problems of saved jobs.
- **Cost.** One tree can repeat the search of the largest component for the states of the others. An instance with several large components still fails, as the manual says.
- **Test.** `test_disconnected_ising_instance_has_the_list_of_its_own_job`
