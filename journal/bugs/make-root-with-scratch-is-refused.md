# A `make_root` with `thread_local` scratch memory was refused or slow

Found by a model that tested 43243760, which caused it. No release has it.

- **Symptom.** A program exited 2 if `make_root` called a helper with a `static const` table and a `thread_local` vector. With only the vector, a root of 3 s took a job with 8 workers from 6 s to 27 s.
- **Cause.** The table's initializer counted as a write that a second call would repeat. A change of a `thread_local` variable makes each worker call `make_root`, and they did so under one mutex.
- **Fix.** The initializer of a function's static variable is exempt, as in a parser. The workers call `make_root` in parallel.
- **Cost.** Each worker still calls such a `make_root`.
- **Test.** `test_make_root_may_use_a_constant_table_and_thread_local_scratch`. No test covers the parallel calls.
