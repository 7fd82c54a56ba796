# Chosen homes displaced the creations of set-up code from the journal

- **Found by.** A model that tested the [replay of chosen homes](replay-misses-set-up-home.md), before its release.
- **Symptom.** `set_up` created 8,000 registers with homes, and 40 without. `lifeline restart` lost the increments of those 40.
- **Cause.** Binds and creations shared one limit in the journal.
- **Fix.** Binds do not count toward the limit of creations. A [later fix](replay-omits-home-of-task.md) removed their table.
- **Cost.** Up to 25 KiB more of a journal's 512 KiB.
- **Test.** `ClientJournalTest.ChosenHomesDisplaceNoCreationOfTheFirstSetUpCode`
