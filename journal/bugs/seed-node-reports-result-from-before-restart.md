# A seed node printed an end that `restart` had taken back

**Found by** a model that tested 5e731dd.

**Symptom.** After `cancel` and `restart`, `--seed` nodes in their old directories printed "the job was cancelled". The finished result was
stored nowhere.

**Cause.** Any `result.json` with the job's lineage counted as the node's own, and a job keeps its id across a restart.

**Fix.** The file that a node finds at its start is never its own. A later one, from another node on that directory, needs the whole job id.

**Rejected.** Comparing run numbers: a restored backup repeats them.

**Cost.** A `--seed` node reads an old `result.json` once at its start.

**Test.** `test_seed_node_ignores_the_end_that_a_restart_has_taken_back`.
