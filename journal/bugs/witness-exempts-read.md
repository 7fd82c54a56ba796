# The exemption of records with a witness is too wide in C++, and absent in Python (open)

**Found by** a model that tested c87a65d0.

**Symptom.** A C++ search with rounds pruned by `read` of a record with a witness, and answered with its result. After one crash it gave 7 for 5.
A Python search that took its answer from the record, as the manual advised, failed with `rolled_back_update_read`.

**Cause.** `can_report_objects` drops the guard if the search *could* read the record after the round, and emits no solutions. Nothing checks that it does. Every Python search can emit solutions.

**Not fixed.** These options were reasoned, and none was built:

| Option | Obstacle |
|---|---|
| Guard every `read` | It fails the searches that follow the manual. |
| Exempt Python searches that run without a solution file | It gives them the wrong answer of C++. |
| Note every read, and let set-up code that reads the record clear the note | This is the likely fix. A search may read the record only in its last `report`, so the check must follow that. That phase ends without a wave (R37), and so needs a new query of all homes. Such reads must also keep returning [abandoned values](../abandoned-values.md). |

**Test.** The expected failures `test_read_of_a_record_with_a_witness_is_guarded_unless_set_up_code_reads_it` and `test_report_may_take_the_answer_from_a_record_that_tasks_read`.
