# Concurrent calls of `make_search` and `make_root` shared `rand`

Found by a model that tested ordinary programs.

- **Symptom.** With `srand(seed)` and `rand` in `make_search`, up to 129 of 200 instances finished with another result. A `thread_local` table that `make_root` fills from `rand` differed between workers.
- **Cause.** The generator belongs to the process. Concurrent calls interleaved their draws, and a repeated `make_root` continued the sequence.
- **Fix.** Such a call takes a lock at its first use of a generator, and restores the states with which a job of its own would make it. See [the decision](../state-outside-the-problem.md#generators-of-the-c-library).
- **Cost.** Calls that use a generator run one at a time. Tasks that draw can get the same numbers again after such a call.
- **Tests.** `test_each_worker_and_instance_draws_the_numbers_of_its_seed`, `test_space_with_moves_draws_from_the_seed_of_validate`
