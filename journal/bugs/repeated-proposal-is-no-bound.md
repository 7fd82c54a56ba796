# A proposal that is repeated after a crash does not become a cached bound (open)

Found by a model that tested [the guard on records with a witness](witness-exempts-read.md), e610de86, which caused it.

- **Symptom.** A task reads a record with a witness and proposes 5, and its node is killed. The repeated task commits, but the next round's `get_cached_bound` returns `INT_MAX` for at least 3 s. 2623e57c returns 5. The record is right. The effect on a real search's time was not measured.
- **Cause, by reading.** `add_witness_read` sets `read_value_key`, so `ConfirmationLog::add_update` omits the confirmation of an equal value. The mark of the rolled-back task stays until a better value arrives.
- **Fix.** None was tried, because it was found too late for a fix to be tested. It must confirm the value and keep the note of the read, which a confirmation now removes. Undoing e610de86 would bring back a wrong answer.
- **Test.** The expected failure `WitnessReadTest.RepeatedProposalAfterAReadConfirmsTheValue`. It checks the home's mark, not `get_cached_bound`.
