# States in place of flags in the membership layer

## Problem

`Lifecycle` had 33 fields, most of them valid in one state only. The view encoded the progress of a stop in two flags of its latest snapshot, and the kind of a suspension in two more.
Some of their combinations could not occur, and nothing said which.

## Decision

| Part | Now |
|---|---|
| `Lifecycle` | A variant of `Idle`, `Joining` and `Serving`, and an optional `Leave`. `RejoinPolicy` has the eleven fields that outlive a node id. |
| View | `StopStage`, with one function for its transitions, and `Suspension::Kind`, whose order is the priority. |
| A peer of the failure detector | `ConnectionEvidence` with four states, and an optional `Answer`. |

The exit is not a fourth state of `Lifecycle`, because the owner reads the member's last view and status after it. A peer's silence stays a time with the value `never`: its comparisons
need no branch that way, and an invariant states when it may be set.

## Check

800 seeds, of which 400 had `--overlaps` and 100 `--seed-members`, gave the same outcomes, branch counts and numbers of events before and after. The size of a message affects its simulated delay,
so each new enumeration has the two bytes of the flags that it replaces. No stored format contains a view.

## Known issues that were examined and stay

By reading, four of them are trade-offs, and have no local fix.

| Issue | Why |
|---|---|
| One rack of three nodes is lost beside two single nodes | To survive the crash of both single nodes, the rack must be a quorum. The two can then be none, since quorums intersect. |
| Nodes join while the only member is silent | Work within 2 s needs a restart within one lease, which a tolerated pause would then cause. |
| A `--seed` member is cut off at the end | No process with the result remains. The others would have to outlast a partition of any length. |
| An evicted replica no longer revives its shard after a lease | It has all committed entries only while the shard commits nothing, so the alternative is a stall for the whole copy. |
