# A stalled file server stopped all workers

- **Found by.** A model that reviewed the [check for late writes](late-input-write.md).
- **Symptom.** No task ran while the server of an `InputFile` stalled, although all its pages were in memory.
- **Cause.** Each publication called `fstat`, which asks the server.
- **Fix.** Workers compare cached attributes, which is exact for a local file. Each checkpoint waits for a check that asks the server, on a thread of
  its own.
- **Not chosen.** Cached attributes alone would let a late write to one node's remote copy change the result again.
- **Cost.** A checkpoint of a job with an `InputFile` waits for that thread. During a stall nothing commits, so a node runs only the tasks that it has.
  Only the server knows whether they have read a change.
- **Test.** `test_workers_run_while_the_file_server_stalls`, with a preloaded library in place of a server. It fails at 5e731dd.
