# A resumed job lost its options

**Found by** a model that tested e13a3b1.

**Symptom.** After `--replicas 5 --snapshot-interval-s 1`, nodes without options resumed the job with the defaults.

**Cause.** `job.json` held no settings.

**Fix.** It records the job's options that a founder was given. A later founder takes those that it is not given itself.

**Cost.** To return to a default, give it explicitly.

**Test.** `test_resumed_job_keeps_its_options_unless_they_are_given_again`.
