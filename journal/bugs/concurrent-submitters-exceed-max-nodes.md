# Two submitters exceeded `--max-nodes`

**Found by** a model that tested e13a3b1.

**Symptom.** Two that started together submitted four jobs for a limit of two.

**Cause.** Nothing kept a takeover from falling between the count and the submission.

**Fix.** A lock on `slurm/lock` covers the takeover, and each poll with its submission.

**Cost.** A submitter that is stopped during a poll blocks the next, which says so. Without shared locks, submitters on two machines can
still race.

**Test.** `test_concurrent_submitters_keep_the_limit`.
