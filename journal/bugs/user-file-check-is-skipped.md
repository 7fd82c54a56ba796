# A new job still overwrote the user's `job.json` or `instances.jsonl`

## How it showed

A model that tested the check of a new job's directory found it. The directory also had the user's `run-1`, or the user's `instances.jsonl` started with `{"index":`.

## Cause

Any name `run-NUMBER` counted as proof of a job, and only nine bytes of `instances.jsonl` were compared.

## Fix

A run's directory counts only if it holds a file of a run, or no visible file. The first line of `instances.jsonl` must continue with the member `state`.

The first attempt did not count a directory with only temporary files, and refused a real job in the succession simulator (`--seed-members --seed 89`). The second therefore let a user's empty `run-1` skip the check.
Now no run's directory excuses a `job.json` that is well-formed JSON without the members of a job, since neither a torn write nor a flipped bit produces that.

## Cost

One listing for each `run-NUMBER` of a directory without a stored problem.

## Test

`test_new_job_refuses_user_files_that_resemble_those_of_a_job`.
