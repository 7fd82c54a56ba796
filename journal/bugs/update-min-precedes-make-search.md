# `update_min` called the program's `operator<` before `make_search`

- **Found by.** A model that tested R168.
- **Symptom.** The `operator<` of a register's struct read a table that `make_search` fills. After two joins, 1 to 4 of 64 minima were wrong, and the job exited 0.
- **Cause.** `may_run_user_code()` ignored the comparison in `update_min` and `update_max`.
- **Fix.** These operations count as user code unless the value consists of numbers and strings, also in arrays, pairs, tuples and vectors.
- **Cost.** [That of R168](object-code-before-make-search.md), for programs that call them on any other type, even with a defaulted comparison.
- **Test.** `Program.DetectsUserComparisonsInTheUpdatesOfRegisters`.
