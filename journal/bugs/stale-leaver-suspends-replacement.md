# A leaver with an outdated view suspended a run that had resumed

## How it showed

A model that tested the first fix found it. All nodes got their notice, and replacements took over at 9.05 s. A leaver that was paused until
9.55 s then had the run suspended, without a new snapshot, and 289 of 606 acknowledged increments were lost. This was a regression of
[R79](late-replacement-loses-updates.md).

## Cause

The leaver asked for the end because its own view was still vacating, and the coordinator proposed that without a look at its view.

## Fix

The coordinator ignores such a request unless its view is vacating, and drops a pending one when a view ends that state. So the outcome
directly follows a view in which clients wait.

## Cost

None.

## Test

`ClientRules.R79LateRequestOfALeaverDoesNotEndARunThatHasResumed`.
