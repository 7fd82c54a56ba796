# Workers lacked a `thread_local` variable that `make_root` first changes in a later round

Found by a model that tested dc1d2e01.

- **Symptom.** Counts such as 353,039 for 1,048,555, when the first round stored the variable's initial value.
- **Cause.** Only the first call of a process was compared.
- **Fix.** Each call compares the `thread_local` variables, until one has changed them.
- **Cost.** One read of the process's mappings for each round, in a program that has such variables or is stripped.
- **Test.** `test_tasks_see_the_variables_of_their_own_round`
