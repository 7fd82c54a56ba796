# Few and incremental snapshots

With little state, a snapshot of 2,000 nodes cost 2,011 syncs and 2,000 files. With a large state it wrote every byte again, however little had changed. Both delay
[durable clients](output-commit.md), and the second also loads the one link of a [writer](storage-writers.md).

## Syncs

Above 32 members, each node sends its last request of a snapshot, which for a small state is its only one, to one member of its group.
With groups of 64 and their oldest member as the writer, a node of a job of 400 had 79 connections, against the simulator's limit of 64.
So there are up to 56 groups of at least 16, and the writer is no voter.

| When that member syncs | Syncs for each group |
|---|---|
| Whenever it is idle | At least two, by reasoning: the first arrival starts one. |
| **Once all primaries of its group have sent, or after an eighth of a lease** | One, simulated: 9 for 130 nodes. The wait is free, since the manifest needs those sections too. |

The manifest's writer syncs the job's constant files once, and no longer for each snapshot, which leaves it 7 syncs. By calculation 2,000 nodes then need 63. It deletes a displaced
snapshot, apart from its manifest, after it has reported the new one.

## Bytes

| Option | Verdict |
|---|---|
| Store the replication log since the last snapshot | Every command would become a stored format. |
| Compare with the previous capture in memory | By calculation, 1% of random changes touch 80% of the pages, so it nearly doubles the memory. |
| Hash blocks of 64 bytes | It reaches 3% for scattered changes, but the hashes take 12% of the state for each base. |
| List the changed objects in the store | The right way to reach 3% for scattered changes. It needs tombstones and a second kind of capture, and is not built. Extents can hold it. |
| **Hash each piece of 256 KiB, and name its earlier extent** | Chosen. It knows nothing of the shards, so it cannot miss a change. It helps tables that are only read, constants and key sets that only grow. |

So scattered changes of 1% of a table still write all of it. Every piece is still encoded and hashed.

## The fallback

If snapshot K built on K − 1, one damaged file would void both kept snapshots. It builds on K − 2 instead, so the two share no file, and each change is written twice.
Hard links make each directory complete, so deletion, copies and backups needed no change. A job directory needs hard links in any case.

One reused piece keeps its whole file. So a node uses its base only while over half of its pieces are unchanged, and the base is at most 3/2 of its current bytes.

## Found in review

| First version | Now |
|---|---|
| A piece was identified by 64 bits. With 120,000 shards of 4,000 pieces, up to one snapshot in 10^7 would have restored a wrong piece, with valid checksums (calculated). | 128 bits |
| A truncated base was linked again, and stayed in every second snapshot for up to 256 of them. | The manifest's writer checks each size. The snapshot fails, and its retry reuses nothing. Damage inside a file still lasts that long, and the other kept snapshot covers it. |
| Only pieces of 64 KiB were reused, and 1,024 small table entries have less. | 16 KiB |
| A growing state added a file to each node's chain in each snapshot: up to 254,000 links at 2,000 nodes. | A node reuses only its largest files, about 4,096 for the whole job, and writes the pieces of the others again. |

The format stays version 4. The first build that wrote that version already read `base-K-ID`, and resumed such a snapshot to the exact result.

With `measure_snapshots.py increments`, an unchanged table of 207 MB on three nodes wrote 207 MB in its first two snapshots, and 0.14 MB in each later one. They took 0.20 to 0.26 s
and 0.08 to 0.14 s on a loaded host with a local disk.
