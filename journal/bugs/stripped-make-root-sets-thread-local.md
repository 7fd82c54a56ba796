# The workers of a stripped program lacked a `thread_local` variable of `make_root`

Found by a model that tested stripped programs.

- **Symptom.** 0 for 16.
- **Cause.** The check needed the list of variables.
- **Fix.** It compares the executable's whole block of `thread_local` variables. If that has changed, a forked child repeats the call, and the program is refused if this changes the data sections too.
- **Regression.** A tester found that `mmap` changed a counter of the runtime in that block, which got a correct program refused. It now counts only while instances are verified: `test_make_root_of_a_stripped_program_may_map_a_file`.
- **Cost.** One more `make_root` for such a program. A call that clears and refills a shared table is not seen.
- **Test.** `test_thread_local_variable_of_make_root_reaches_the_workers_of_a_stripped_program`
