# Members without the job directory

One member with `--seed` switched off the snapshots and the [client log](output-commit.md) of the whole job. Clients were then answered behind a marker, and after a kill
`lifeline restart` lost every acknowledged value. Release 0.3.0 had at least kept journals through an announced leave. On cloud machines without a shared file system that was every job.

## Options

| Option | Verdict |
|---|---|
| Only members with the directory are primaries of object shards, and a replica of every shard | No new messages. But one machine must then hold the whole job, and execute every operation. |
| Each member saves to its own disk | A restart needs the same machines back, which preemptible ones are not. |
| Stream a shard to a writer, which appends it as one section | The writer serves one shard at a time, and a change of the writer starts the shard again. |
| **Requests that a sender keeps until they are durable, and a manifest that lists extents** | Chosen. The writer keeps nothing that matters, and a shard continues in the next writer's file. A member with the directory is its own writer, so there is one path. |

The four operations are sections, log records, the manifest and reads. Each is harmless to repeat. The writer's reply follows its own sync and its own check for a
successor, so the fencing of the log, on NFS too, needed no change.

## Decisions

| Question | Choice | Why |
|---|---|---|
| No member has the directory | Clients wait. | Answering them is the lost update again. |
| 200 senders, one link | Four permits for each writer, and 8 MiB for each holder | With only a window for each sender, by calculation 200 pieces queue on a link of 55 MB/s, which delays each commit on that machine by 1 s. |
| A state larger than the writer's disk | The snapshot fails before its first write. | A full disk also blocks the log and the result. |
| Held replies at the end of the job | Only the writer's word releases them. | A member's own `result.json` does not keep a node on the job directory from resuming. |
| A run whose members all lack the directory loses a shard | It starts again from the root tasks only if no client can have been answered. | Otherwise its result lacks acknowledged updates. The test is conservative: the job has objects and a saved snapshot. |
| A node starts on the directory, and no listed contact answers | It founds a run. | It cannot tell a killed job from one that has moved on. That is safe now, since the old run answers no client. The old voters call the last writer's address, so a node there joins them instead. |
| The port of the storage node under `--hosts` | The base port; the first machine's slots move up by one. | Joiners need one address that outlives every schedule. |

## What this deleted

The marker with its two views, the directory lease of 4 s and the wait of `lifeline restart` for it, the wait of a new node for a marked run, and a second entry for each node in the log index.

## Costs

- A logged request on such a member takes one more round trip.
- All snapshots pass the links and disks of the writers. Replicas hold their captures for that long, and a learner's copy includes them.
- A job whose only directory is lost for good, and which then loses a shard, stops if it has objects and a snapshot. It used to start again from the root tasks, unless a client had been answered.
