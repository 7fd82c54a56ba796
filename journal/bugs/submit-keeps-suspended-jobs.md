# `submit` counted suspended Slurm jobs as running

**Found by** a model that tested e13a3b1.

**Symptom.** Nothing ran, and nothing was replaced.

**Cause.** Every unknown state counted as running.

**Fix.** A job that six polls in a row list as suspended is cancelled, and then replaced.

**Rejected.** A replacement without the cancellation would exceed `--max-nodes` when Slurm resumes the job.

**Cost.** Under gang scheduling, slices above a minute need a longer `--poll-interval-s`.

**Test.** `test_suspended_job_is_cancelled_and_replaced`.
