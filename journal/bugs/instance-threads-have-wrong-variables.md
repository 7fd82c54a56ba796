# The threads of an instance had wrong `thread_local` variables

Found by a model that tested 2fa4edfd, which caused it. No release has it.

- **Symptom.** 65,234,931 for 5,656,400 if the `make_root` of a space with moves appended to such a table. Too small results if `make_search` set such a variable.
- **Cause.** [An instance kept its thread](instances-refuse-scratch-and-constants.md), but the bag of each further chunk called `make_root` again. A thief shares the search, so its thread never ran `make_search`.
- **Fix.** Each chunk gets a new thread. An instance fails if its `make_search` changes a `thread_local` variable.
- **Cost.** In a program with such variables, each chunk starts a thread and repeats `make_worker` and a `make_root` that sets one. A `make_search` with `thread_local` scratch memory needs `lifeline::ignore_task_writes`. The time was not measured.
- **Test.** `test_instance_with_moves_calls_make_root_once_on_each_thread`, `test_instance_whose_make_search_sets_a_thread_local_variable_fails`
