# Saved work in a job directory

**Problem.** "A damaged file counts as absent" suited a power loss at the start, and nothing else. A node that started
before the manifests of a transferred directory had arrived began from the root tasks. Its first snapshot then deleted both
intact ones, since they had no manifest when it looked. With an empty `job.json`, any build resumed. 19 of the first
20 directed tests in `test_saved_work.py` failed on release 0.1.

## How a founder knows that work was saved (R25)

| Option | Verdict |
|---|---|
| Refuse if any `snapshot-K` lacks a manifest | A kill during the first snapshot would need a person. It also misses a `run-N` that has not arrived. Kept for directories without a list, which release 0.1 wrote. |
| A file of its own that names the latest snapshot | `job.json` can arrive before it, and then looks like a new job. |
| **A list in `job.json`** | Chosen. With that file the job knows what to expect; without it, any snapshot directory stops the job. |

The list costs one more synced file for each snapshot. A manifest that is not listed yet still counts, so a crash between
the two writes loses nothing. Nothing can help a node that starts before any file has arrived. It founds a new job, and the
transfer then mixes two runs in one directory. Such a run finds two nonces, and deletes nothing.

**The fallback stays automatic.** A damaged latest snapshot costs one interval, and stopping hundreds of nodes for that costs more.
The damaged one leaves the list and is never deleted. It must also never be used later: the new run cuts the solution file back to the
older snapshot. The same holds for a snapshot that a superseded run completes late. So `job.json` names the run that last chose a
restart point, and only listed snapshots of earlier runs belong to the job.

**Found on the way.** A superseded run went on deleting its older snapshots, among them the one that its successor was loading
or kept as a fallback. It now checks for a successor after the manifest is durable, as for markers.

**A refusal and 400 waiting nodes.** If the refused run ended as `vacated`, each node would claim a run in turn and read the
same files. `blocked` would need `lifeline restart` after a transfer that was merely late. So there is a third kind, `unreadable`:
the nodes that waited for that founder exit, and a later one tries again.

**`lifeline restart` does not discard.** People run it to reopen any failed job, so starting over needs `--from-root`.

**`result.json`.** One changed digit would print a wrong answer with exit code 0, so the result has a checksum. A damaged
document used to be computed again and replaced; now it stops the job. My first version also refused an empty one, which
`APP run --json > DIR/result.json` creates, and let a damaged one keep a running job from storing its result.
Both faults returned when nodes began to wait for the file's existence (R24): with an empty file nobody stored the result, and the job restarted
for ever. A waiting node now parses each version of the file once. Only a node that needs no document skips that, for a file that
appears during its wait and is at least as large as the result, so hundreds of nodes still do not read 1 GiB each.

**Wrong guess:** that `job.json` needs no checksum, since damage would break its JSON. Two of the first six further seeds of the damage test flipped a
bit that left it valid, and the job then blamed the solution file. A digit of the list could have changed as well. The checksum covers the values,
so the file may be reformatted.

**Not solved.** A restart marker is an empty file, so one that arrives late cannot be noticed. Listing it in `job.json` would give that file two
writers on different nodes, with no lock between them.

**Stray names.** The latest run was the highest `run-N`, which a backup named by its date won. It is now the last of the
sequence that starts at the run in `job.json`, so deleting old runs stays possible.

## Permissions

| Option | Verdict |
|---|---|
| Set the umask of the process | It changes the files that tasks write. |
| A second token that allows only `status` | A second key in the TLS handshake, and a check on every request. |
| The coordinator writes a status file | It would query all members, whether or not anybody reads it. |
| **Modes 0644 and 0755 inside a directory of mode 0700** | Chosen. `lifeline share` changes that one mode, and `status` then reads the timeline, which exists anyway. |

The owner is whoever can read the token. Comparing user ids would refuse the owner on mounts that map them. The test also
holds for directories of release 0.1, whose files are writable by the group.
