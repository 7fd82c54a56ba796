# Snapshots and the restart marker

[Snapshots that finish](snapshot-capture.md) has replaced the capture, and [output commit](output-commit.md) the marker.

The first three sections and "When every node leaves" describe release 0.1. [snapshot-capture.md](snapshot-capture.md) and
[parallel-restore.md](parallel-restore.md) say what replaced them, and why.

## Capture without a log entry

The starting design logs each capture, so that a new primary knows whether one was taken. But a primary change aborts
the snapshot anyway. So the rule became: a primary captures only if its term began no later than the snapshot's epoch.
A later primary saves nothing, the wave counts fewer shards than the view had, and the coordinator retries after 125 ms,
doubling up to the interval. Replicas need no knowledge of snapshots at all.

A primary that is still collecting its backups' logs captures at the moment that it begins to serve. Doing that in the
next poll would be too late: a transfer in the same batch of messages would be applied first (R14).

## One file per shard

One file per node would mean fewer files after a shrink, but a node's set of shards changes during a snapshot, and the
manifest would need a list of writers. With one self-identifying file per shard, the wave carries only a count.

## Restoring on one node

The founder of a run loads every shard, and the normal placement spreads them as nodes join. This needs no knowledge
of how many nodes will come. It limits the job's replicated state to the memory of one node.

## The marker

A node with the job directory could sync the marker by itself. But a node that joined through a seed has no directory,
and without one only the view can tell whether a restart is safe. So the marker takes two views, request and synced,
once per snapshot and only while clients are active.

All of this state only grows. One struct with a merge function carries it in reports and views, instead of a request
type for each of snapshot start, snapshot end, marker, suspension and task crash.

## When every node leaves

Suspending at once is quick, but a replacement that arrives a second later would have to start a new run, and clients
would lose their sessions. Waiting for the whole notice risks the kill. So the last nodes take a snapshot at once, wait
for three quarters of the leave timeout, and then take a final one during which no client is answered.

## Cost

`lifeline-uts run --nodes 4 --workers 1 --json --job-dir DIR --snapshot-interval-s S -t 1 -a 3 -d 9 -b 4 -r 19 --task-duration-us 276`
takes 72 s. The three intervals ran at the same time on four CPUs each, and rotated over the CPUs in three rounds. The disk was local.
Efficiency is the task count × 276 µs ÷ `granted_worker_seconds`.

| S | Snapshots | Efficiency, % | Cost against none in the same round, % |
|---|---|---|---|
| 0 | 0 | 99.32, 99.41, 99.33 | |
| 60 | 1 | 99.29, 99.33, 99.34 | 0.03, 0.08, -0.01 |
| 1 | 71 | 99.02, 99.08, 99.21 | 0.31, 0.33, 0.12 |

## A confirmed snapshot that was deleted

The fourth promise check (promise-check.md) found that `lifeline snapshot` could start snapshot K + 1 while the manifest of K was being written. The root shard's
primary saw no manifest and deleted K, which the coordinator then confirmed. The simulator does not model that deletion.

| Change | Why it is not enough alone |
|---|---|
| A requested snapshot waits until the running one has settled. | A timeout or a new coordinator can settle K as failed while its manifest is still being written. |
| No view records K as saved once an earlier view has started K + 1. | Overlapping requests would keep every snapshot from being confirmed. |

Both are in place, each with a scenario. The check's reproduction now restarts from the newest snapshot.
