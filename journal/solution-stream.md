# Streaming solutions exactly once

**Problem.** A task may run twice, so it cannot write to a file. Its output must commit with it, and a restart from a
snapshot must take back later lines.

| Option | Why not |
|---|---|
| Each node writes a file; checkpoints name byte ranges; concatenate at the end | The end takes time proportional to the output, which breaks the 5 s limit, and checkpoints wait for `fsync`. |
| Each shard writes its own file | No bottleneck, but the user gets up to 2,000 files. |
| Shards reserve ranges of one file and write in parallel | NFS clients that write to the same page can overwrite each other. |
| Deferred updates to an object | They are combined and flushed lazily, and have no back pressure. |
| **Checkpoint, channel to the root shard, one writer** | Chosen. Only this one was built. |

**Why it is exact.** Lines commit with the bag. The channel delivers once. The root shard's log fixes each block's offset,
and only committed blocks are written, so a deposed primary and its successor write the same bytes to the same offsets. A
block leaves the replicated state only after `fdatasync`. A snapshot thus holds a durable prefix length and every other line.

**Restarts.** Truncating the file would let a superseded run that is still alive write into it. Each run has its own file
and copies the prefix, on the writer thread. The price is disk space for each run until the end. The final name is a hard
link, made before result.json, so a crash in between can still resume.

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
files, which must be removed. So each run has a nonce in its directory, and the format is unchanged. A copy that is first resumed
after the other has finished finds their common prefix removed, and fails with that cause.

**Publishing before the end.** Each member used to publish after the final view, and one without the shared directory could not
tell "deleted" from "published and removed by another member". A receipt file would stay for good, and a modification time as the
receipt breaks if the user moves the file. Now the coordinator publishes before it proposes the result, so there is one verdict. The
wave carries the file's size, which also catches a truncation after the last write; that had been published as complete.

**Costs.** The writer has a data connection to every node that emits. The monitor thread cannot publish for a worker that may
be appending lines, so that is off while a file is in use.
