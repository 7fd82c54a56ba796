# Instances share variables that the check of their tasks omits

Found by a model that tested 90994d78.

- **Symptom.** Each instance had the result of the first, if the problem declared `std::tie()`, the table was `thread_local`, or the program was stripped.
- **Cause.** Every `make_search` that returns no skeleton must declare `std::tie()`, and that also waived the check of the tasks. The check omitted `thread_local` variables, and was skipped without symbols.
- **Fix.** Only `lifeline::ignore_task_writes` waives it. Each worker also compared its own variables, until [each instance got a thread](instances-refuse-scratch-and-constants.md). A stripped or static program without that marker is refused.
- **Cost.** A program whose tasks keep scratch memory or counters in such variables needs the marker. So does a stripped one: the runtime's threads change its data sections while the tasks run.
- **Test.** `test_instances_do_not_share_a_table_that_a_task_builds`, `test_instances_may_declare_that_their_tables_are_constant`
