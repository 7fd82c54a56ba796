# Tasks lack a thread_local variable that `make_search` fills and declares

Found by a model that read the manual of 4558818.

- **Symptom.** The workers computed with the initial value, and the declaration hid that.
- **Cause.** Any declaration turned off the check of writes.
- **Fix.** A declaration that lists a `thread_local` variable is refused. Refusing every write to one was rejected: `make_search` often calls the same helpers as the tasks, with their scratch buffers, and no declaration could then admit it.
- **Cost.** None for tasks.
- **Test.** `test_declared_thread_local_variable_is_refused`
