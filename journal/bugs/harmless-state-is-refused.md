# The checks of state refuse some correct programs (open)

Found by a model that tested 43243760 and 023eaf64. Each check prevents a wrong answer, and cannot tell these programs from that case.

| Trigger | Symptom | Cause | Remedy | Test |
|---|---|---|---|---|
| With `--instances`, the program is stripped, or a task initializes a function's constant map or string | The job is refused, or fails with "has changed in a task". | [The writes or the values cannot be compared](../state-outside-the-problem.md#variables-of-instances). | Declare `lifeline::ignore_task_writes`. | `test_instances_may_be_stripped_and_use_constant_maps` |
| A Python task fills an attribute lazily, and the calling function reads an attribute of that name | `InputError` | [The check for lost results](python-late-task-keeps-result.md) matches only names. | Use a `functools.cached_property`. | `test_lazy_attribute_may_have_a_name_that_the_caller_reads` |
