# One guard and one set of rules for the files of a job

Snapshots and logs had checksums, identities and fences. `instances.jsonl`, `progress.json` and `timeline.jsonl` were added beside them with
none, and testers corrupted each. The snapshot writer's own check of a reused path was not atomic with its write.

## A reused path

| Option | Result |
|---|---|
| A check before each write (0.4.0) | Each writer had to remember it, three did not, and a pause after the check still deleted a file. |
| One descriptor of the job directory for the life of the process | Not built. It follows a moved directory, but not one that is emptied in place, which keeps its inode, so the old checks would have had to stay. After a new mount of an NFS export it is stale for good. Reads would have to follow it too, or a writer would store the next job's job.json in its own directory. |
| A path through a directory that names the run, `run-1/ID/../../job.json` | Not built. It is atomic, but a job whose run directory is deleted could not store its result. |
| **A descriptor of the parent for each call, then the check, then the call** | Chosen. It is in `LinuxFileSystem`, so no writer can forget it, and ten calls of the old check are gone. |

The check looks for the nonce of the process's run. If that is missing, the directory must still have its inode and no run of another job.
A failed check is `ESTALE`. Reads still go by path, so a node notices the other job and exits, as before.

An emptied directory keeps its inode, so the descriptor does not protect the names at its top. Those are written by a rename of a pending
file, which was hidden and so survived `rm -r DIR/*`. It is now visible. An open is checked again afterwards, and can leave an empty file.

The call uses `/proc/thread-self/fd/N/NAME`, which resolves like `renameat`. Guarded and other paths then share one call, which the
libraries that inject faults already intercept.

The guard covers nodes and `lifeline restart`. A launcher and `lifeline cancel` write job.json and result.json after a comparison of
fingerprints, by an exclusive link.

## instances.jsonl

A checksum in each batch would have named the damaged file, but the job can do better: the shards and the result have every line. So the
file is derived, and any mismatch starts it again. Only the latest batch is needed for that, with the offset and a checksum of all lines
before it. The end of a job reads two files, where it read every batch.

Deleting batches frees their numbers, so a paused writer can create an old one again. Only the highest number counts, and a writer confirms
it after it has opened the file. A replacement of the file waits in the batch directory, where the writer of any later batch deletes it.

Rewriting the file from the result at each end would be simpler, but `tail -f` would lose the file. My first version never compared the two,
and a tester showed a line of corrected input that stayed wrong. The end now appends the missing lines, and then replaces the file only if an
outcome differs.

Release 0.4.0's plain batches are adopted if the file equals their concatenation.

## Format 5

Batches became record files, and log records gained a field. Snapshots are as in format 4, but 0.4.0 must refuse a job that this release has
continued. The stamps of `progress.json` and `timeline.jsonl` are optional when read, so the samples of 0.4.0 keep their progress.
