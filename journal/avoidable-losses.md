# Checking that a loss was unavoidable

## Problem

The random seeds passed ten bugs in which a notice overlapped a silence or a join. Their fault budget counts faults and nodes, and excuses any loss once no member stays.

## Options

| Option | Verdict |
|---|---|
| A wider budget | On paper: whether a crash among leavers is survivable depends on who holds the votes at that moment, which the budget must not read. |
| A loss is excused if the last view depends on crashed processes | On paper: it excuses the very bug in which a view passes the votes to a node that has already crashed. |
| **The same, but only for the view at the time of the crash** | Chosen, beside the budget. A view that may have been proposed before the crash counts too. |

The check is off in the ordinary seeds, whose slow disks and links it would mostly have to excuse. `--overlaps` draws bursts of faults on related victims instead.

## Results (simulated)

| Code | Seeds with an avoidable loss |
|---|---|
| e13a3b1 | 16 of 600 |
| With R54 to R58 | 9 of 9,500 |

Of those nine, three were [a crash during a rejecting partition](bugs/rejecting-partition-and-crash-end-run.md), three [a departed joiner and one crash](bugs/departed-joiners-lose-shard.md), and two a
replacement at the end of the notice, which R79 covers. The last was the checker's mistake: the successor of a crashed coordinator had adopted its proposal.

## What it does not see

An excuse lasts for the rest of the run. A leaver whose notice has no five seconds without a fault counts as crashed, although less would often do.
