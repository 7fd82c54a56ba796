# The exemption of records with a witness was too wide in C++, and is absent in Python

**Found by** a model that tested c87a65d0.

**Symptom.** A C++ search with rounds pruned by `read` of a record with a witness, and answered with its result. After one crash it gave 7 for 5.
A Python search that took its answer from the record, as the manual advised, failed with `rolled_back_update_read`.

**Cause.** `can_report_objects` dropped the guard if the search *could* read the record after the round, and emitted no solutions. Nothing checked that it did. Every Python search can emit solutions.

**Fix.** The home notes such a read when its task commits, as a `WitnessRead`. A confirmation or a `finish` in the same round removes the note, as for other reads.
After the round, only a read of that record by set-up code removes it. The job fails if its last phase ends with a note.

Only the last option was built:

| Option | Verdict |
|---|---|
| Guard every `read` | It fails the searches that follow the manual. |
| Require the read in the next set-up phase | A search may read the record only in its last `report`. |
| Keep the note only as long as the provisional mark | A later round's update, or `destroy`, would hide that an earlier result was wrong. |
| Let such reads omit [abandoned values](../abandoned-values.md) | Set-up code would then omit them too, and lose solutions that the manual promises. |
| **Note every read, and let set-up code that reads the record clear the note** | Chosen. A wrong first guess was that it needs a new query of all homes. The last phase already ends with a wave, for the statistics. |

**Cost.** A read of a provisional value ends the worker's batch, as other guarded reads do. A phase that ends with a note may take one more wave. Nothing was timed.
A wrong job runs to its end before it fails.

**Test.** `test_read_of_a_record_with_a_witness_is_guarded_unless_set_up_code_reads_it`, `test_set_up_code_may_take_the_answer_from_a_record_that_tasks_read` and `WitnessReadTest`.

**A regression of this fix.** A second model took the answer from the record in `set_up_next_round`, and let the next round's tasks read it. That noted the read again, and the correct job failed at its end.
The home now remembers the value that set-up code has read, and notes no read of it. `LaterRoundMayReadAValueThatSetUpCodeHasRead` is the test. `FailsTheJobUntilSetUpCodeReadsTheRecord` had required that failure, and now uses a new value in its second round.

After one crash, a family of 300,000 records also made a job three times slower, because each operation visited all notes to name one. It now visits one page: 16 s of CPU time, against 15 s without the crash. No test times that.

## Open

- A task that reads a record and then proposes the same value does not confirm it. After a crash, the next round's `get_cached_bound` therefore lacks that value, unlike in 0.4.0. [It has its own note](repeated-proposal-is-no-bound.md).
- Set-up code that reads the record, for example to log it, and answers with the result still gets a wrong answer. The runtime cannot see what the code does with a value.
  The expected failure is `test_set_up_code_that_ignores_the_witness_that_it_reads_gives_no_wrong_result`.
- Python still guards every read: `test_report_may_take_the_answer_from_a_record_that_tasks_read`. The same rule would end that refusal, but would turn the refusal of the programs above into a wrong answer.
- A home learns of a round's end by a log entry, or by the next update or set-up step. If a `finish` or a proposal of the next round removes the note before that, the job does not fail. This is reasoned, and was not observed.
- `check` does not report such reads.
