# The job directory on NFS

**Problem.** The directory protocol assumed close-to-open consistency, and had never run on NFS. On the Linux client and server (kernel 6.1, in
the emulated guest of `make test-nfs`), ten ordinary scenarios held, and the faults below reproduced. Times are guest seconds, mostly of one run.

## Delegations

Members read `job.json`, so their machines got read delegations. After one machine lost its network, the server delayed each rename onto that
file: a snapshot took 112 s, a leaver missed its notice, and `status` blocked for 98 s.

| Option | Verdict |
|---|---|
| `fs.leases-enable=0` on the server | It works, but users do not own the server. |
| Never replace a name | On paper: it also covers NFS 4.0, but changes the stored layout. |
| **Open with `O_DIRECT`, and clear the flag** | The client of 4.1 and later then declines. The snapshot took 0.5 s. |

The flag cannot be tried everywhere: tmpfs creates the file and then fails the call, and a named pipe would lose its reader. So it is set only
for regular files on NFS. `statfs` is a request to the server, so its answer is cached for each device. NFS 4.0 cannot decline a delegation.

## Partly written pages

A writer caches its page with zeros around its own bytes. If a neighbor writes between its open and its write, it never notices, and its digest
of the solution file is wrong: 15 of 16 correct jobs failed on slow links. `O_DIRECT` writes also prevent that, but need the same test for NFS and
do nothing about pages that another process has cached. Readers drop the file's cached pages instead, on NFS only, since a local file would be read from the disk again.

## Names on NFS 3

Its client keeps cached names while the directory's ctime is unchanged, and that clock ticks every 4 ms. So the second of two changes in one tick
stays invisible until a third. That breaks R65 and R26: `RenamedFileLosesItsName` let the writer of a superseded run open the renamed solution file
after it had created its intent. It can also hide `result.json`.

| Option | Verdict |
|---|---|
| The reader tries `link` or `O_EXCL` on the name | No miss in 40 trials, but it creates the name that it looks for, at 3 to 5 requests for each poll of each node. |
| The reader touches the directory | By the client's source, its own change leaves its cached names valid. |
| An epoch file that is read with `O_DIRECT` | No miss, and right for a check at each commit. It covers only the succession of runs. |
| **The writer touches the directory until its ctime has advanced** | One rule for all names, at 4 ms and three requests for each change. Six of eight file tests failed without this and the two rules around it; none does with them. |

## Locks on NFS 3

Its lock test reports only write locks, so a live memory alert counted as a crash, and joins took the slow path. Each holder now takes a write
lock on one random byte of 2^31. A collision only costs that holder its lock.

## The join timeout

After a server's restart a joiner blocked for 102 s in its first open, and then gave up without an attempt. The timeout now counts only the time
in which the node waits for the job.

## `memory.high`

The kernel stalls a group above it and kills nothing. Without an alert, the stalled node was an ordinary silent one, and its task went on to the
next: six evictions in 45 s. The lower of `memory.high` and `memory.max` is now the limit, for placement and for alerts.
