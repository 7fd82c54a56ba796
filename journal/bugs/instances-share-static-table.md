# Instances share a static table that a task builds

Found by a model that read the manual of 4558818.

- **Symptom.** Each instance had the result of the first, without an error.
- **Cause.** Only `make_search` was checked for writes to static variables.
- **Fix.** Each publication of instances compares the static variables with their values before the first task, and fails the job with the name of a changed one. A problem that declares `std::tie()` waives that, as it does the check of `make_search`. It misses `thread_local` variables, which are usually scratch memory, and a stripped executable. [A later fix](instances-share-unchecked-variables.md) closed those gaps.
- **Cost.** One hash of the static variables for each publication, and at most 1% of one thread if that takes over 1 ms. A task that keeps a counter or a constant table in a static variable needs the declaration.
- **Test.** `test_instances_do_not_share_a_table_that_a_task_builds`
