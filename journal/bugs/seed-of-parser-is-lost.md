# The nodes lack the seed of `srand`, and the rounding mode of a later job

Found by the model that [ported three recursions](make-root-fills-static-variable.md).

- **Symptom.** All nodes solved the instance of seed 1, or of the first job of a sweep.
- **Cause.** The state of the C library was neither sent nor compared.
- **Fix.** The linker wraps the generators. If a parser or a later part of `main` has used one, the parsing process constructs the search, and appends the states to the problem if that draws a number before it seeds. The first fix refused such a search, also if only `validate` had drawn and the result did not depend on the numbers. A search with rounds [always gets them](open-gaps-of-state-fixes.md). A later job also needs the rounding mode of the first. See [the decision](../state-outside-the-problem.md).
- **Cost.** Such a program runs `make_search` once more. Each `rand` costs two more loads.
- **Test.** `test_search_draws_from_the_seed_of_a_parser`, `test_make_root_of_the_first_round_draws_from_the_seed_of_validate`, `test_validate_and_make_root_may_both_call_rand`, `test_later_job_is_refused_if_main_has_changed_its_state`
