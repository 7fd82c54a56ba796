# Tasks lacked a `thread_local` variable of `make_search`

Found by a model that read the code.

- **Symptom.** 0 for 512, in a program with a `get_derived_data` that does not list the variable.
- **Cause.** A declaration turns off the check of `make_search`, which may use such a variable as scratch memory.
- **Fix.** If `make_search` changes one, forked children run the first tasks on its thread and on a new one. The node exits 2 if their outcomes differ, unless the tasks write to one of those variables.
- **Cost.** Such a node joins about 0.2 s later, or up to 5 s if its first task is long. Stripped programs, searches with `set_up` and late reads stay open.
- **Regression**, found by a model that tested this fix. The first version kept only the first changed variable. For a `thread_local` generator in a function, that was the compiler's guard variable, which no task writes, so a search that shuffles its moves was refused. The check now keeps all changed variables, and omits guards.
- **Tests.** `test_job_is_refused_if_its_tasks_need_a_thread_local_variable_of_make_search`, `test_make_search_and_tasks_may_share_a_thread_local_generator_of_a_function`
