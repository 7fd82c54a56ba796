# `check` discarded the first mismatch of keyed spawns

**Found by** a model as tester, with real processes.

**Symptom.** `check` passed a search in which one keyed spawn depended on a table entry of its own task. One crash changed the result from 200 to 1199.

**Cause.** A regression of [another fix](check-compares-spawns-of-other-tasks.md). After a mismatch in a batch that had updated an object, only later
tasks were compared one by one.

**Fix.** The pass reports such a mismatch, and `check` repeats the search in a new process with batches of one task. The batch cannot be repeated in
place, because its updates remain.

**Cost.** Only after such a mismatch: one more pass, which copies the bag for every task.

**Test.** `test_check_examines_the_tasks_of_a_batch_whose_spawns_differ`.
