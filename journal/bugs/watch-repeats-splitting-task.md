# `status --watch` ran whole copies of long tasks

## How it showed

A model that tested 0.4.0 found it. The workers ran 16.7% more steps than the job had, where 1% is promised.

## Cause

`should_split` was always false in a sampled copy, and the sampler can stop only between tasks.

## Fix

It is true in a copy after 0.3 s, also in a worker process.

## Cost

None.

## Test

`SampledTask.IsAskedToSplit`.
