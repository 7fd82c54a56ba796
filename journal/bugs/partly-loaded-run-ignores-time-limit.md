# A run that could load only some shards ignored its time limit

**Found by** a model that tested the operator's tools on dc1d2e01.

**Symptom.** A job resumed on a node whose memory held three of its four task shards. It ran their tasks, said "cannot suspend the job" at its limit, and went on.

**Cause.** A suspension awaits a snapshot, unless no shard is loaded, and a snapshot needs every shard.

**Fix.** At a time limit, a run that waits for memory ends without a snapshot. It has answered no client, so only its tasks are repeated. Ctrl-C still warns first, and a second one stops the run.

**Open.** Such a run saves nothing, so a job whose runs are all too short never advances. A snapshot would have to carry the unloaded shards over from another run: their sections name that run and may be of an older format,
no primary commits their receipts (R167), and a load could complete during the snapshot (R14). That was not built. Running no task until all shards fit would stop jobs that finish today.

**Cost.** The work of such a run is lost at its limit, where it used to go on until the rest had been loaded.

**Test.** `test_time_limit_ends_a_run_that_cannot_load_all_shards`; `test_run_that_cannot_load_all_shards_saves_its_work` is expected to fail.
