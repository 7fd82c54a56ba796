# The problem file was lost after a failed sync and a power loss

**Found by** the succession simulator, seed 18200978 with `--seed-members`.

**Symptom.** A job with a saved snapshot needed its problem's arguments again.

**Cause.** The first sync of the file failed. The next snapshot repeated it, which succeeded without writing the data, as on Linux.

**Fix.** The file is synced before it gets its name, except in a temporary job directory. A rewrite after the failure was tried first: an outage fails that too, and another member, who knows of no failure, may write the next manifest.

**Cost.** The first start of a job waits for that sync, which the first snapshot used to do.

**Test.** The succession scenario `PowerFailsAfterARepeatedSyncOfTheProblem`.
