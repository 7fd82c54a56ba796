# A stripped program with a skeleton is refused

Found by a model that tested 4558818. Release 0.3.0 ran it.

- **Symptom.** It exited 2 until it declared `get_derived_data`.
- **Cause.** The check of `make_search` needed the symbol table, to tell the program's variables from those that the node's threads change.
- **Fix.** The process that parses the arguments has no such thread yet, so it runs `make_search` under the check of whole sections, and the nodes skip theirs. See [the decision](../state-outside-the-problem.md).
- **A wrong first version.** It refused every branch and bound, whose record enters the runtime's table of names. That table now has a section of its own.
- **Cost.** `run` calls the `make_search` of such a program once more, before the nodes start.
- **Test.** `test_stripped_skeleton_without_derived_data_runs`, `test_stripped_executable_that_sets_a_variable_requires_the_declaration`
