# Workers drew equal numbers after `numpy.random.seed()`

Found by the model that made forked workers independent.

- **Symptom.** A module reseeded NumPy without an argument at its import, and all workers of a node drew the same numbers.
- **Cause.** Any call of `seed` counted as a fixed seed.
- **Fix.** Workers are forked only if the state is that of an integer seed. Otherwise each loads the search. The comparison reseeds the caller's fork if the source has only calls without a seed.
- **Cost.** A module that seeds the global generator and then draws from it is imported by each worker.
- **Test.** `test_workers_draw_equal_numbers_only_with_a_seed`, `test_random_result_is_accepted_after_a_module_has_reseeded_numpy`
