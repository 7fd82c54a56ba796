# A function's static variable that a parser initializes from an argument

Found by a model that ported recursions with global variables.

- **Symptom.** 0 for 16, when the tasks called the same function with its default argument.
- **Cause.** The check of the parsers exempts initializers, since a node runs them itself.
- **Fix.** If the search's code names such a variable, a forked child clears its guard, constructs the search, and runs the first tasks. A value that differs from the parser's is refused, unless a second child, with another time, process id, descriptor, generator state and heap, gets yet another one. So a start time or a random salt is accepted. A map, a string, or a value that differs only where padding may be, is refused if the outcome of the first tasks depends on it.
- **Regression.** A model that tested this found a constant `vector<pair<int, double>>` refused for the stale bytes of its padding. Now only the first byte of each word decides without a trial. Trials alone would have missed a number whose effect shows late.
- **Gap.** `--instances` skipped the check, as the same model found (256 for 1,280). It now tries the first instance.
- **Rejected option.** Sending the value to the nodes would fail the job there for a start time, and change the identity of ordinary jobs.
- **Cost.** A program whose parser and search share a constant table runs `make_search` and its first tasks once more, for at most 2 s of CPU time. One that shares a start time starts 1 s later. Each trial adds two or three such runs. [Late reads remain open](state-that-nodes-still-lack.md).
- **Test.** `test_parser_that_initializes_a_static_variable_from_an_argument_is_refused`, `test_parser_and_tasks_may_share_constants_that_no_argument_selects`
