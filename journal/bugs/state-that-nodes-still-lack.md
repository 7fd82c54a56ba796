# State that C++ nodes still lack or keep (open)

Found by a model that ported three recursions with global variables to 90994d78. Release 0.4.0 has each too.

| Trigger | Symptom | Cause | Fix to try | Test |
|---|---|---|---|---|
| `make_root` fills a global table, as in two of the three ports | A tour of 290 for 194 on three nodes | Only the worker that loads the root calls it. | Call it once under the check of static variables, before the workers start. | `test_static_variable_that_make_root_sets_reaches_all_nodes` |
| A parser initializes a function's static variable from an argument | 1 for 4096 | All writes inside an initializer are exempt. | Exempt only the variable that the guard belongs to. Its dependence on an argument stays invisible. | `test_parser_that_writes_inside_a_static_initializer_is_refused` |
| `srand` in a parser, or `srand` or `fesetround` between the jobs of a sweep | All nodes solve the instance of seed 1, or of the first job. | The state of the C library is neither sent nor compared. | Send the generator's state and the floating-point environment with the problem. | None |
| `--instances`, and a task's static table beside `std::tie()`, in a `thread_local` variable or in a stripped program | Each instance has the first one's result. | The declaration for `make_search` waives the check of the tasks. | A separate declaration for the tasks. | `test_instances_with_a_declaration_share_no_table` |
| `--instances`, and a `make_search` that maps its files | 196 of 400 lines are wrong. | Only a system call that reads makes a node compare all instances. | Let the member that stores a line compare that instance's fingerprint. | None |
| An atomic global best value, and one pause | 100 for 1 | The variable survives the rollback of the task that has set it. | None; it is a [visited mark](visited-mark-in-table.md). | None |
| A solver's handler under Clang's AddressSanitizer | 49 for 256 after a SIGTERM | The sanitizer's `sigaction` takes precedence over the runtime's. | Wrap the function in the linker. | None |
