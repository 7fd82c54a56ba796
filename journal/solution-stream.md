# Streaming solutions exactly once

**Problem.** A task may run twice, so it cannot write to a file. Its output must commit with it, and a restart from a
snapshot must take back later lines.

| Option | Why not |
|---|---|
| Each node writes a file; checkpoints name byte ranges; concatenate at the end | The end takes time proportional to the output, which breaks the 5 s limit, and checkpoints wait for `fsync`. |
| Each shard writes its own file | No bottleneck, but the user gets up to 2,000 files. |
| Shards reserve ranges of one file and write in parallel | NFS clients that write to the same page can overwrite each other. |
| Deferred updates to an object | They are combined and flushed lazily, and have no back pressure. |
| **Checkpoint, channel to the root shard, one writer** | Chosen for release 0.1. The last section replaces it. |

**Why it is exact.** Lines commit with the bag. The channel delivers once. The root shard's log fixes each block's offset,
and only committed blocks are written, so a deposed primary and its successor write the same bytes to the same offsets. A
block leaves the replicated state only after `fdatasync`. A snapshot thus holds a durable prefix length and every other line.

**Restarts.** Truncating the file would let a superseded run that is still alive write into it. So at first each run copied the
prefix into a file of its own, and one suspension made 1.04 GB of output fail on a file system of 1.4 GB. The section on R26 has
today's design. The final name is a hard link, made before result.json, so a crash in between can still resume.

**Termination.** A shard is idle only when its lines are written, which it learns from a credit sent back on the channel. It
becomes busy again only by receiving chunks, so the transfer counters need not count these payloads.

**Back pressure.** Channels accept everything, so the same credits limit the bytes in transit to 8 MiB over all shards. Workers
pause at 2 MiB in the pool or 2 MiB unsent. They poll that flag once per batch, never per task.

**Wrong guess.** I believed that this bounded the memory, and the test with a stopped writer agreed. A run at the full rate
peaked at 1.7 GB for 1.06 GB of output. Commits do not wait for a new backup until it has caught up, it never did, and the
primary retained the log for it. Shards now send and write nothing while a learner lags by more than one piece. That alone
took the peak of a 425 MB run on 4 nodes from 708 to 65-72 MB. The time rose from 1.9 to 4.3-4.8 s, as the lines are now
really replicated. The primary has since taken over this throttle, for all writers (replication-log.md).

**Found in review.** With a node-local path, a writer that left after the last line took the file with it, and the job
finished without one. A new primary now makes an empty write first, which checks the file's size.

**Copies of a job directory.** The partial file was named by job and run number, so two resumed copies wrote into one file, and
the first to finish published a mixture with exit code 0. A random id in the snapshot would have lost the names of earlier runs'
files, which must be removed. So each run has a nonce in its directory, and the format is unchanged.

**Publishing before the end.** Each member used to publish after the final view, and one without the shared directory could not
tell "deleted" from "published and removed by another member". A receipt file would stay for good, and a modification time as the
receipt breaks if the user moves the file. Now the coordinator publishes before it proposes the result, so there is one verdict. The
wave carries the file's size, which also catches a truncation after the last write; that had been published as complete.

**Costs.** The writer has a data connection to every node that emits. The monitor thread cannot publish for a worker that may
be appending lines, so that is off while a file is in use.

## One file through all runs (R26)

| Option | Why not |
|---|---|
| A segment for each run, concatenated at the end | The end takes time proportional to the output. |
| Rename the file, and let writers open it by name | A writer that is paused between `open` and `write` still changes it, even after the publication. |
| A lock that the writer holds | Locks are local with `nolock` and `localflock`, and then say that nobody writes. |
| A hard link for each writer, and the link count as the test | An NFS client links by file handle, so it can link a file that was renamed. |
| Write with `copy_file_range` from a file that the successor truncates | Every byte is written twice, and an NFS client still flushes late. |
| **An intent file around each write; the successor renames, then lists the intents** | Chosen. It needs only close-to-open consistency. |

An intent names the end of its range. One that ends within the saved lines is harmless, since it writes the same bytes. A kill
in the middle of a write leaves a harmful one, and nobody can tell it from a pause. At the full rate that is the usual case, so
a plain copy would still need twice the space after most kills. The lines are therefore *moved*: from the end, in steps of 1/32,
each followed by a truncation of the source. That needs neither `copy_file_range` nor hole punching.

**Wrong guesses,** all found by reasoning about two primaries of the *same* run. I first truncated the file under its final name,
which a deposed primary could repeat after its successor had added lines. Then I kept the progress of a move in the source's size,
which a late write extends with zeros. Now a file is shortened only under an intermediate name, the progress is in that name, and the
final name is made by an exclusive link. `solution_file_test.cpp` interleaves the system calls of up to four writers by a seed,
with crashes. 6,000 seeds pass, and without the intents one of the first few fails.

**The checksum** is the sum of the lines' hashes. A hash of the byte stream would force one writer, and would differ between two
exact files: if a superseded run stores its result and its successor then publishes, the document would not match. The sum lets each
node hash its own range when all write in parallel, and each of them needs only its own intent. It also equals that of `sequential`.

**When the file is read.** On a resume, before anything is renamed or cut. Before the publication only up to 1 GiB, because the
job has 5 s after its last task; running the finished job again reads any size. A snapshot of format version 1 has no checksum, so
its lines are checked for their size and for zero bytes.

**Copies and moves.** A copy of the job directory must not take the original's file, and a moved one must. The paths cannot
tell: a backup may be restored to the old path. The inode numbers can. The file is shared if the job directory's has changed and
the output directory's has not. A copy then reads the prefix from any partial or finished file whose checksum matches, so the order
in which the two resume no longer matters. A directory of release 0.1 has no such record, and counts as the owner.

**Cost.** Alternating with release 0.1 on a heavily loaded host, three runs each: 2 × 10^7 short lines took 5.4 to 5.8 s of CPU time against 4.8 to
5.8 s, and 1.06 GB of long lines 16.9 to 17.3 s against 16.1 to 17.4 s. Wall times varied twofold in both. 10^8 lines through six resumes, three of
which had to move the lines, peaked at 1.000 times the output.

**In the simulator** a takeover is one step, and a superseded run gets a copy of the job directory, which models R25. 3,200 seeds pass, and 167 of them move
the file. One seed showed that a new coordinator paced both waves of a shard's deletion, and so missed that deadline; the second now starts at once.

## Every node writes (R33)

**Problem.** Each line was replicated twice, sent to the root shard, and replicated twice more, and one node hashed and wrote all of them. Four nodes reached 0.4 times
the rate of plain OpenMP, and more could add nothing.

| Option | Verdict |
|---|---|
| Write first, and commit only the range and its digest | No line crosses the network. But a crash leaves a hole that whole lines cannot fill, a fenced node's late write has other bytes than its successor's, and every steal waits for a sync. |
| **Commit the lines in their own shard, then ask the root shard for a range** | Chosen. Both are fixed before a write starts, so any late write repeats the right bytes. The root shard sees two small payloads per range. |

A shard has one exchange at a time: its request carries the receipt for the previous range. A range is whatever has accumulated, so it grows with the disk's latency.

**When a shard may drop its lines.** I first dropped them once they were durable. Two things speak against that.

- In an exhaustive model of a shard's deletion, extended by this exchange, the shard is then deleted while the root shard still has to answer it. If it keeps the
  lines until the answer, the model holds in 4,035,140 states with one failover. With two it did not finish in 15 minutes.
- A snapshot can catch a receipt in transit. The next run could then not tell whether that range of the file is needed, and so could not verify it.

Now the root shard's state alone says which ranges the file must have. A new run verifies and keeps those, ignores older receipts, and renews the other grants. A move
copies only the counted ranges: a deposed mover could otherwise write zeros over a range that its shard has since filled.

**NFS.** The first table rejected this design because clients overwrite each other within a page. The Linux client extends a write to its whole page unless the file
is open with `O_DSYNC` (`nfs_can_extend_write` in fs/nfs/write.c). So each range is one `pwritev` with that flag, which also replaces the `fdatasync`. **It has not run on NFS**;
the final check would report such damage. The price everywhere is that the partial file has gaps, so `tail -f` no longer works.

**The final check.** No read of a file of any size fits into 5 s, and a check that trails the writes misses later damage. The coordinator now reads on up to 16 threads for at most 2 s,
and gives up after 0.2 s if the rate is hopeless. Otherwise the result says `is_verified: false`, and the check follows it. The former limit of 1 GiB would have taken 9 s on a link of 1 Gbit/s.

| Change | Gain by itself |
|---|---|
| `emit` appends in place, and formats a list of integers in a local buffer | 2 × 10^7 lines of 50 bytes with no other work: 11.2 to 6.8 s of user time in all processes, against 2.1 to 2.3 s for OpenMP |
| Pausing at 2 MiB of uncommitted lines | Peak memory at the full rate on three nodes: 132 to 159 MiB, to 113 to 135 |
| 6 MiB of waiting lines instead of 8 | The same: 96 to 121 MiB |

**Wrong guess.** I expected three replicas of two ranges of 8 MiB, or 48 MiB. The rest is in logs, send queues and the allocator's arenas.

**What remains** is replication. With 200 steps of work per line, the workers take 55% of the CPU time, which is about OpenMP's total. Encryption takes 7.5%, copies in user space 4.5%, and
hashing twice 3%. So four nodes need more than four cores, and one node's network thread should cap its output near 200 MB/s (calculated from that profile).

**On an idle machine** with 32 vCPUs, in single runs, four nodes reached 1.02 times OpenMP's rate with 200 steps per line, and eight 0.99 times at twice the rate. With no work they reached 0.60 and 0.54
times. Four nodes then wrote 210 MB/s each, which fits that cap; eight wrote 1.0 GB/s in all, for a cause that was not traced. The CPU time was 2.1 and 5.4 times OpenMP's.

**Faults.** `measure_solutions.py faults --steps 400` wrote 10^8 lines, 5.0 GB, through 13 crashes, 15 leaves, 4 pauses beyond the lease, 8 kills of all nodes and 4 suspensions. The file
equaled OpenMP's, and its directory peaked at 1.000 times its size. 3,000 simulator seeds pass; 174 of them renew a range, and 140 move the file.
