# Job identity

A lab starts one job after another with the same port, token file and scratch directory. Nothing told them apart, so nodes, clients and
tools crossed from one job to the next. The bug files that link here have the cases.

## Design

A job id has two parts.

| Part | Changes | Compared for |
|---|---|---|
| Lineage | Never. It is the first start time in nanoseconds, so racing founders and old directories agree on it. | Files: `job.json`, `result.json`, `contacts.json` |
| Instance | When a founder finds `job.json` in a directory with another inode number, or another directory at the recorded path. It is random. | Connections, together with the lineage |

The dialer's id is in its hello, so a connection costs no further round trip. The acceptor sends its own only if the two differ. A process
without an id is admitted, takes the id of the first member that answers, and announces it on the connections that it already has.

## Options that were rejected

| Option | Why not |
|---|---|
| Derive the TLS key from the id | A `--seed` process does not know it, and a refusal would read as a wrong token. |
| A check in each command | Every new message would need one. The transport covers all. |
| The chain of run nonces | A copy's next run descends from the original's current run, so it looks like a restart. |
| One id, derived from the inode number | Mounts of one directory can disagree on it, and their nodes could not join each other. |
| One id, replaced in a copy | A founder on such a mount would make every surviving node and tool see another job in its directory. |

## Cost

The hello has 16 more bytes, and each received message one comparison of two ids. The protocol's name changed, so a tool of an earlier
release fails to authenticate. `job.json`, `contacts.json` and `result.json` have a new member. Snapshots are unchanged.
