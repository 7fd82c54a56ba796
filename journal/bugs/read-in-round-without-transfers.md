# A round without transfers missed a read of a rolled-back value

## How it showed

A model that tested e13a3b1 found it. After a crash, a round pruned its root by a register's value that no committed task had stored. The
job finished with a wrong optimum instead of failing with `rolled_back_update_read`.

## Cause

A round without transfers ends after one wave. That wave visited the home before the task's note of its read arrived there, and set-up code
then overwrote the register and the note. A deferred `add` that failed in the last round could be missed in the same way.

## Fix

R84: a flush of deferred updates counts as a transfer, as a checkpoint with keys does (R44). The first wave then differs from the previous
round's, and the second starts after every update has been applied.

## Cost

One more wave in a round that has deferred updates and no steal.

## Test

`ClientRules.R84*`.
