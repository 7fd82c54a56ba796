# State that C++ nodes still lack or keep (open)

Found by models that ported recursions with global variables, or read the code. Release 0.4.0 has each too. [The decision](../state-outside-the-problem.md) has the options.

| Trigger | Symptom | Why it is open | Test |
|---|---|---|---|
| A parser initializes a function's static variable from an argument, and tasks read it | 0 for 16 | Its writes equal those of `static const std::regex` in the same function. Only a node that reaches the initializer could tell, from a value that was sent with the job. That was not built. | `test_parser_that_initializes_a_static_variable_from_an_argument_is_refused` |
| `main`, `make_root` or a task reads a value that differs between nodes, and no declaration lists it | 32 for 16 | A weight and a log level are the same bytes from the same call. | `test_node_whose_main_reads_another_value_is_refused` |
| Set-up code sets a static variable that tasks read, or draws from a generator that a parser has seeded | A smaller sum on three nodes | It calls objects, so the other nodes cannot repeat it. A check would refuse set-up code that counts or times its rounds. No fix was tried. | `test_static_variable_that_set_up_code_sets_reaches_all_nodes` |
| The `make_root` of a space with moves appends to a shared table, or clears and refills it | A larger sum on four workers | Each worker must call it, since a state may point into itself. It is a data race, like static scratch memory. A check would scan all tables at each join, and was not built. | `test_make_root_of_a_space_with_moves_fills_its_table_once` |
| In a stripped program, `make_root` sets a `thread_local` variable, or a parser's static initializer sets another variable | 0 for 16 | Both checks need the variable's name. | `test_stripped_program_gets_its_variables_or_is_refused` |
| An atomic global best value, and one pause | 100 for 1 | The variable survives the rollback of the task that has set it, like a [visited mark](visited-mark-in-table.md). | `test_visited_mark_in_a_table_gives_no_wrong_result` |
