# With worker processes, `combine` and `report` lacked what `make_root` sets

Found by a model that read the code.

- **Symptom.** A count modulo a global number that `make_root` sets was combined with the modulus 0.
- **Cause.** The node runs `combine`, and never called `make_root`. Neither did a worker process that ran only `report`.
- **Fix.** A worker process calls `make_root` before its first request. During the construction, the node asks one worker whether that call has changed a static variable, and then calls it too.
- **Cost.** A join waits for one call, or for two if it writes, before the other workers make theirs. An error of `make_root` is reported like one of `make_search`.
- **Test.** `test_combine_and_report_see_the_variable_that_make_root_sets`
