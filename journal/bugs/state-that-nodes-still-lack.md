# State that C++ nodes still lack or keep (open)

Found by models that ported recursions with global variables, or read the code. Release 0.4.0 has each too. [The decision](../state-outside-the-problem.md) has the options.

| Trigger | Symptom | Why it is open | Test |
|---|---|---|---|
| A parser initializes a function's static variable from an argument, and only late tasks depend on it | 0 for 16 | [The comparison](parser-initializes-static-from-argument.md) runs only the first tasks. | None |
| `main`, `make_root` or a task reads a value that differs between nodes, and no declaration lists it | 32 for 16 | A weight and a log level are the same bytes from the same call. | `test_node_whose_main_reads_another_value_is_refused` |
| Set-up code fills a static table that tasks also write, that only late tasks or tasks with shared objects read, or in a stripped program | A smaller sum on three nodes | A trial runs only the first tasks, without the job's objects. In a stripped program, it would restore the runtime's variables too. | `test_static_table_that_stripped_set_up_code_fills_reaches_all_nodes` |
| The `make_root` of a space with moves appends to a shared table on which only late tasks depend | A larger sum on four workers | Refusing each write would also hit a `make_root` that allocates a slot for its worker. | `test_make_root_that_appends_for_late_tasks_is_refused` |
| In a stripped program, a parser's static initializer sets another variable | 0 for 16 | Without symbols, nothing tells the bytes of the initializer's own variable from another's. | `test_static_initializer_of_a_stripped_parser_that_sets_another_variable_is_refused` |
| An atomic global best value, and one pause | 100 for 1 | The variable survives the rollback of the task that has set it, like a [visited mark](visited-mark-in-table.md). | `test_visited_mark_in_a_table_gives_no_wrong_result` |
