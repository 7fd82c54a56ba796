# A moved job waited without end for the space that its earlier partial file held

## How it showed

A model that reviewed the wait for a full disk found it before its release: the test below timed out instead of seeing exit code 1.

## Cause

The takeover was the suspect, but its retries were already limited. It copies only the saved lines, which fitted. A later write then found the disk full, because the source of the copy stays, and writes wait without a limit.

## Fix

While the partial file of a run that the job directory does not own exists, a write without space fails after 10 s, and names that file. The job cannot delete it, since another directory may resume from it.

## Cost

Such a job also fails if something else fills the disk for 10 s, as in 0.4.0. It can be resumed.

## Test

`test_job_with_a_partial_file_beside_the_output_resumes_with_space_for_one_file` accepts only exit code 1 with `ENOSPC`. The need for a second copy remains a known issue.
