# Model checking of output commit

## Problem

The rules of the client log came from an exhaustive model, but several were only reasoned: sessions, coarse stamps, the hash
check, missing logs, the end of a job, unlogged runs, and repeated tasks. The first design of the log had already failed in that
model, so these were checked before the implementation relied on them.

## Method

Breadth-first search over all interleavings, in Python. The large model compares each history with a reference job that never
restarts. Small models cover one rule each. They were scratch code, and are not in the repository. Each rule was also weakened, to
see the model fail.

## Results

| Rule | Verdict | Counterexample to the weaker or original form |
|---|---|---|
| One stamp for each shard, or for each shard and kind | Holds in 6 scenarios, up to 123,805 states | |
| The replay checks the hash of each record whose required snapshot is covered | No false alarm in 19 scenarios, up to 512,001 states | Checking every record stops a healthy job: an unanswered `fetch_add` follows a task's unsaved update. |
| Only committed entries are written | Needed | A primary writes an entry and crashes. Its successor gives that number to another request. |
| A session's opening is logged with its id | Holds with two corrections, 14,092 states | Members' openings are not logged, so the replay must also raise the counter of ids, or two clients share a session. Expiries are not logged, so the replay must not execute a request that got `unknown_session`. |
| A log file is named durably before it serves | Holds in the order: sync the directory, name, reply | Naming first stops a job after a plain power loss. Naming does not detect a truncated file. |
| Only a finished job's result releases held replies | Holds if a check for a successor follows its sync | A cancellation that releases replies loses what they depend on. |
| A run without a log syncs a marker, and then checks for a successor | Holds with one correction | "A snapshot that is saved after logging resumes removes the marker" loses a reply. The snapshot must *start* after that. |
| A client's update waits for a task's commit | Holds with two corrections, up to 772,894 states | See below. |

The models of log files, results and markers have fewer than 50 states each, and check only the order of a few steps.

The original rule for repeated tasks let "an equal or stronger committed update" end the wait. Task A lowers x to 5 and is rolled back.
Task B lowers it to 3 and commits. The client writes 100, and the repeated A lowers it to 5 again. So only an equal update counts.
Also, the end of a round must release a client through a stamped change of the shard. If a replay takes the round from the logged request, it executes
an unanswered write over the snapshot of the earlier round, whose task then undoes it. [uncommitted-updates.md](uncommitted-updates.md) has the design.

## Not modelled

Batches of several operations and partial replies; failed trials; the stamps of `watch` and `bind`; clients that forget homes and accept undone splits;
a new file after a failed sync; the limit on the time that snapshots take; retries that are not logged; the order of a client's calls behind a refused one.
Only the simulator covers these.
