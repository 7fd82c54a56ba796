# A node that started during a transfer displaced the arriving job

**Found by** a model as tester of the operator's tools.

**Symptom.** A node started before `job.json` and the snapshots of a moved job had arrived, and ran from the root tasks. The next run preferred its snapshot, lacked an acknowledged write, and deleted the job's own snapshots.

**Cause.** Only a snapshot counted as saved work beside a missing `job.json`. A mixed directory was recognized only by two nonces in one run, but the early node had taken the next number.

**Fix.** A client log or a suspension counts as saved work too. An unlisted run with a snapshot, whose contact file names another lineage than `job.json`, is refused.

**Cost.** One read for each run that `job.json` does not know.

**Tests.** The first two of `test_transfers.py`.
