# A function's static variable that a parser initializes from an argument

Found by a model that ported recursions with global variables.

- **Symptom.** 0 for 16, when the tasks called the same function with its default argument.
- **Cause.** The check of the parsers exempts initializers, since a node runs them itself.
- **Fix.** If the search's code names such a variable, a forked child clears its guard, constructs the search, and runs the first tasks. A value that differs from the parser's is refused, unless a second child, with another time, process id, descriptor, generator state and heap, gets yet another one. So a start time or a random salt is accepted.
- **Rejected option.** Sending the value to the nodes would fail the job there for a start time, and change the identity of ordinary jobs.
- **Cost.** A program whose parser and search share a constant table runs `make_search` and its first tasks once more, for at most 2 s of CPU time. One that shares a start time starts 1 s later. [Maps, strings and late reads remain open](state-that-nodes-still-lack.md).
- **Test.** `test_parser_that_initializes_a_static_variable_from_an_argument_is_refused`, `test_parser_and_tasks_may_share_constants_that_no_argument_selects`
