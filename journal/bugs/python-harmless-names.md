# A script was refused for the name of a variable

Found by a model that tested dc1d2e01.

- **Symptom.** `counts = run(...)` beside the scratch array `self.counts`, and `memo.clear()` after a job.
- **Cause.** Each load of a name after the call counted as a read of a result in the search.
- **Fix.** A variable that the caller assigns first is no such read, and neither is a call of `clear`.
- **Test.** `test_caller_may_assign_and_clear_variables_with_the_names_of_scratch_data`. A setting of a library that no task reads is still refused; no exact way was found to tell that, since libraries read each other's settings.
