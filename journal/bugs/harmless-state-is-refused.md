# The checks of state refuse some correct programs (open)

Found by a model that tested 43243760 and 023eaf64. Each check prevents a wrong answer, and cannot tell these programs from that case. No fix was tried.

| Trigger | Symptom | Cause | Remedy | Test |
|---|---|---|---|---|
| With `--instances`, a task uses `thread_local` scratch memory, or initializes a function's constant table | The job fails with "has changed in a task". | [A table that depends on the instance](instances-share-unchecked-variables.md) gets the same writes. | Declare `lifeline::ignore_task_writes`. | `test_instances_may_use_scratch_memory_and_constant_tables` |
| `validate` or a parser calls `rand`, and `make_root` does too, although the result does not depend on its number | Exit code 2 | [A root that needs the parser's seed](seed-of-parser-is-lost.md) makes the same calls. | Call `srand` first in `make_root`. | `test_validate_and_make_root_may_both_call_rand` |
| A Python task fills an attribute lazily, and the calling function reads an attribute of that name | `InputError` | [The check for lost results](python-late-task-keeps-result.md) matches only names. | Use a `functools.cached_property`. | `test_lazy_attribute_may_have_a_name_that_the_caller_reads` |
