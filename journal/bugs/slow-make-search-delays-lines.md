# A slow `make_search` delayed the lines of instances

**Found by** a model that tested 4558818.

**Symptom.** With a `make_search` of 1 s and 32 workers, lines came 40 to 49 s late, and the result 19 to 24 s after the last task.

**Cause.** Each report constructed the search of every running instance in turn, only to format its bound, and then those of the split instances that had ended.

**Fix.** Constructions for bounds get a tenth of the time, and the lines of one report are formatted in parallel. A thread for those constructions would not work with an interpreter, which has one search at a time.

**Cost.** `status` lacks the bounds of an instance until its search is constructed. One such construction can still delay a report.

**Test.** `InstanceReport.SlowSearchIsNotConstructedForEachRunningInstance` counts the constructions. It replaces an expected failure that measured the time.
