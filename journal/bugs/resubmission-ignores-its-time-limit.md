# `lifeline submit` ignored its time limit when it took over running jobs

**Found by** a model that tested [the acceptance of other runtime options](submit-refuses-other-runtime-option.md), which caused it.

**Symptom.** A second `submit` added `--time-limit-s 4` to a running job, and still ran after 30 s. One that dropped the limit exited 75 at the first command's deadline.

**Cause.** Only a starting node stores the deadline, and the adopted Slurm jobs keep their command.

**Fix.** Another limit is refused while Slurm lists such jobs, as in 0.4.0. If the earlier limit has expired, its pending jobs are cancelled instead.
The submitter cannot enforce a later limit, since running nodes keep theirs, and only the program knows whether an option of that name is the runtime's.

**Cost.** Changing the limit of a running job needs a suspension.

**Tests.** `test_other_time_limit_is_refused_while_jobs_have_the_first`, `test_other_time_limit_replaces_the_pending_jobs_of_an_expired_one`.
