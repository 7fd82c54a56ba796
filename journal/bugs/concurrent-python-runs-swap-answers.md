# Concurrent Python calls swap their answers

Found by a model that tested 4558818.

- **Symptom.** Two scripts that started different searches in one new directory both returned one number, in 17 of 20 attempts.
- **Cause.** Each call replaced `python/definition` while there was no job.json, and a launcher read it later.
- **Fix.** Input files and the program are named by their contents, so each launcher has its own, and the runtime refuses the second.
- **Cost.** See [the identity of a Python job](../python-job-identity.md#cost).
- **Test.** `test_one_of_concurrent_searches_gets_its_answer_and_the_other_is_refused`, `test_concurrent_solvers_do_not_swap_answers`
