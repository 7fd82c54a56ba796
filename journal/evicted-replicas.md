# A live replica is evicted before its peers crash

## Problem

A paused or isolated replica was evicted, and the other two of its shard crashed. The job restarted, although a process with a copy was alive.
The shard could commit on two replicas as soon as the view had removed the third, so nobody knew whether that copy was complete.

## Options

| Option | Result |
|---|---|
| Defer the eviction while the other replicas look silent (R55), also for the endpoint of a broken link | No loss in 8 of 8 runs of one timing, but 1 of 4 with a later crash. No evidence from before the eviction covers a crash after it. |
| Let the learner store new entries during its copy, and revive from the evicted state plus those | Not built. An evicted primary has applied entries that its successor never saw, and no entry can be undone. |
| Commit nothing until the evicted replica is replaced | Chosen. The evicted process then has every committed entry for as long as the set is incomplete. |

## Decision

Every evicted replica that may be alive becomes a frozen holder (R98). Before, only those of a shard without any replica did. A known crash
creates no holder, so it costs nothing. A holder that joins again keeps its copy, and is no learner of that shard. It becomes a replica only
if all others are gone, because an endpoint of a broken link would otherwise stall the shard again.

The shard has already waited a lease for the eviction, and a small copy adds milliseconds. A copy of gigabytes would add seconds to every silent
crash, to avoid a restart after three faults. So after one further lease the shard commits with one replica missing. That case is a known issue, and so
are holders that do not return in time: an evicted leaver exits, and a straggler waits for at least a minute.

## What the sweep found

The simulator varies the outage (pause, isolation, broken link), the role of the replica, the kind of crash and its time.

- With six nodes, 5 of the first 24 timings still ended the run. The evicting view left four voters, and the fifth came with the next view. Now the evicting view
  adds it unconfirmed: four and five voters have the same quorum.
- Relays, and the balancer of primaries, chose a returned holder as a learner, which would have deleted its copy. An invariant of the planner found both.

Five nodes cannot survive these faults: the eviction leaves four members, of which two are no majority.

## No general rule

Three replicas tolerate two faults, and this is a third. The evicted copy is usable only while the shard has committed nothing without it. So every rule that covers a crash late in a slow copy
either stalls the shard for the whole copy, or makes the learner a third holder of new entries, which an evicted primary cannot continue. A restart now takes back no reply, so it costs less than
stalling after each silent crash. The limit of one lease stays.
