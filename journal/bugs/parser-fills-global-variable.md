# A parser's global variable does not reach the nodes

Found by a model that tested 4558818.

- **Symptom.** `sequential` printed 20480, and `run` printed 0, with exit code 0.
- **Cause.** Nodes receive only the fields of the problem, and only `make_search` was checked for static writes.
- **Fix.** A target in static memory, and a parser or `validate` that changes a static variable or the rounding mode, are refused. See [the decision](../state-outside-the-problem.md).
- **Cost.** 17 million instructions, or about 3 ms, for each process that parses, and more with large static tables. A program whose global variable did not matter, such as a flag for verbose output, must move it.
- **Test.** `test_parser_that_changes_a_static_variable_is_refused`, `test_static_target_of_an_argument_is_refused`, `test_parser_may_use_static_constants_streams_and_mapped_files`
