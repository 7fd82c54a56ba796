# An instance line outlived the correction of its input

**Found by** a model that tested 4558818.

**Symptom.** A job was killed before its first snapshot, and a file that `make_search` reads was corrected. The job then finished with 3 in
`instances.jsonl` and 15 in the result.

**Cause.** The first line of an instance always stayed, and only a snapshot recorded the derived data.

**Fix.** A batch has the fingerprint of the derived data. The end of the job also replaces the file if any outcome differs from the result,
which covers another build and another witness.

**Cost.** `tail -F` then shows the lines again.

**Test.** `InstanceFileTest.LinesOfOtherDerivedDataAreReplaced`, `InstanceFileTest.ResultReplacesALineWithAnotherOutcome`.
