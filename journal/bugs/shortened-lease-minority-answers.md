# A minority with a long lease answered clients after its eviction

## How it showed

A model that tested the first fix found it. With `--lease-ms 30000`, an overdue leave shortened the lease of the voters (R58). They evicted
a minority after 5 s, and it acknowledged updates until 13 s.

## Cause

The [majority check](minority-answers.md) trusted a confirmation for half of the job's lease, and a minority never learns of a shortened
one.

## Fix

A confirmation lasts for half of the shortest lease that the voters can use, so for at most 1 s.

## Cost

With a long lease, a home queries the voters as often as with the default one.

## Test

`ClientRules.R80MinorityStopsAnsweringBeforeAShortenedLeaseEnds`.
