# The files of the client log

Client journals lived in memory and were written when a process left its run. A kill of all nodes lost 100 of 100 acknowledged
values, and a restart marker then made the job wait for an operator. Output commit replaces both. This entry is about its files.

## Fencing

A paused run must acknowledge nothing that its successor has not read. Commits that passed after the fence, of 40, on Linux NFS:

| Successor | Writer's check | NFS 4.2 | NFS 3 | RPCs per commit |
|---|---|---|---|---|
| `mkdir run-2` | `stat` | 40 | 40 | 1 |
| `mkdir run-2` | Open the directory, then `stat` | 0 | 17 | 2 |
| Renames, unlinks or `chmod`s the log | None | 40 | 28 to 40 | 1 |
| Overwrites an epoch file | Reopen and read | 0 | 0 | 1 or 2; blocked for 87 s behind a dead machine's delegation |
| Links the log | `statx` with `FORCE_SYNC` | 0 | 0 | 2 |
| **Overwrites an epoch file** | **`O_DIRECT` read of an open file** | 0 | 0 | 2 |

The epoch file also covers logs that are created later. Storing the run number in it would be wrong: the founder in a
hard-linked copy would fence the original for ever. So it holds a random number, and a change only makes the writer look for a later
run by name. That lookup, and the rare ones after a manifest or a result, are sound on NFS 3 since a claim waits for a new ctime of the
directory. `O_DIRECT` is set only on NFS, because it would cost a local disk a read per commit.

## Noticing a missing or damaged log

| Option | Why not |
|---|---|
| A name file beside each log | A partial copy can lack both. |
| The next manifest names the logs | Each new primary would wait for a snapshot. |
| The view names them | A view change per node and snapshot |
| **One index with fixed entries for each node id** | Chosen. The founder creates it, so its absence shows. An entry names the node's latest file, and each file its predecessor. |

A new file costs three syncs in place of one, once per node and snapshot.

A checksum cannot tell a truncated log from a torn last write. A valid later group proves damage, but not in the last group or after a truncation, which
is what an interrupted copy leaves. Preallocated files would show truncation, but 2,000 of them inflate a copy. So the writer stores its synced size at the
start of the file, without syncing it. Appends use `O_DSYNC`, which flushes only their own range. The size survives a kill, and after a power
failure it can only be too low.

That was release 0.4.0, and it had two gaps: BeeGFS ignores `O_DSYNC`, and after a power loss the size could be 30 s old. Now a commit is: append, `fdatasync`, index, fence, size, `fdatasync`.

| Option for the size | Why not |
|---|---|
| One sync for the group and its size | A power loss could keep the size without the group, and the job would ask for an operator. |
| Sync it after the replies have left | It leaves a gap of one sync, and a failure would come after the reply. |
| Write it before the fence | A founder that is reading the file could see the size without the group. |
| **A second sync before the replies** | Chosen. |

Each reply now waits for two syncs. Median latency of `fetch_add` through `lifeline client` on one node, alternately, on a host with a load of 70 on 32 cores: 0.59, 1.68 and 3.48 ms
with one sync, and 2.17, 1.60 and 3.92 ms with two. The noise exceeds the difference. The tables below are from release 0.4.0.

## Loading

If each loader read every log, 2,000 nodes would open 4 million files. The founder has to check all logs anyway, so it stores which files
hold each shard, and how many bytes were intact. A loader then verifies each such file once and keeps the offsets of the records: one node that
loads 64 shards would otherwise decode its log 64 times.

## `lifeline restart`

The waiver accepted every loss in advance. The approval lists the files that were missing or damaged when the command ran, and the command prints them. Any later damage
stops the job again.

## `lifeline cancel`

With the log, a cancellation without a snapshot loses only work. Waiting for the snapshot without a bound would make a job on failing storage
impossible to end. So the job tries once, and the tool stops asking for the snapshot after half of its timeout.

## Measurements

One loaded host with ext4. Median of 1,500 writes of 128 bytes, in two runs:

| Write | ms |
|---|---|
| Append with `O_DSYNC` | 0.44 to 0.46 |
| **The same, and the unsynced size** | 0.41 to 0.42 |
| Append and size, with `fdatasync` | 0.48 to 0.50 |
| `O_DSYNC` into a file of zeros, and the size | 0.33 to 0.34 |

Filling each file with zeros would gain a tenth of a reply's latency, and cost a large write for each node and snapshot. It was not built.

`measure_objects.py`, alternately with release 0.3.0, three runs each:

| Measure | 0.3.0, not durable | With the log |
|---|---|---|
| Pipelined operations, millions per second | 1.32, 1.39, 1.19 | 1.15, 1.15, 0.96 |
| Median latency of one, ms | 0.32, 0.22, 0.36 | 0.82, 0.81, 0.83 |

## Mistakes

- The first run did not sync its index, as it does not sync `job.json`. But ext4 flushes a replaced file early, so a power loss before the first snapshot left a
  description beside an empty index, and the job asked for an operator.
- A node that waited for paused `--seed` members took its directory for a copy as soon as they answered, because the contact file was stale by then.
