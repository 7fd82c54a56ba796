# A static variable that set-up code sets reaches one node

Found by a model that ported recursions with global variables.

- **Symptom.** A smaller sum on three nodes, when `set_up_next_round` stored the next weight in a global variable.
- **Cause.** Set-up code runs on one node, and its writes were not checked.
- **Fix.** The job fails if set-up code has changed a variable that the machine code of the next round only loads, or on which the outcome of its first tasks depends. See [the decision](../state-outside-the-problem.md#writes-of-set-up-code).
- **Cost.** One scan of the task code for each process, and a copy of those variables for each round. Such a program was right on one node, and now fails there too. If set-up code changes any variable, each of its first three calls adds up to 0.3 s of trials. [Some tables remain open](state-that-nodes-still-lack.md).
- **Test.** `test_set_up_code_that_fills_a_table_of_its_round_is_refused`, `test_set_up_code_that_sets_an_input_of_its_round_is_refused`, `test_set_up_code_may_use_timers_counters_caches_and_variables_of_make_root`
