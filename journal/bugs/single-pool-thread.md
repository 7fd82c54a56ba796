# Under `ulimit -d`, a long `report` prevented the final snapshot

**Found by.** A model that tested [the fix for `ulimit -d`](data-limit.md). It was a regression of that fix.

**Symptom.** With 32 workers and a limit of 512 MiB, a leave of all nodes during a long `report` saved no final snapshot. With a `combine` of 60 ms,
reads took up to 15 s, and a leaver missed its notice.

**Cause.** The pool started no second thread once stacks took half of the limit. Captures and object operations waited behind user code.

**Fix.** That part is undone: the pool always tries to start its first four threads.

**Cost.** Up to three more stacks. The reads that the single thread was meant for now peak at 94 of 128 MiB, and passed in 17 of 17 runs.

**Test.** `test_long_report_under_a_data_limit_prevents_no_final_snapshot`.
