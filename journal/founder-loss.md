# Losing the founder, and load on the file server

**Problem.** Until a run has three voters and a backup of each shard, it cannot survive its founder. Members and joiners then waited
for the recovery timeout, to save a few milliseconds of work. With 12 nodes and a stopped founder, release 0.1 needed 5.2 s if the
contact file did not exist yet, and 30.5 s if it did.

| Option | Verdict |
|---|---|
| Make the first joiners voters sooner | It shortens the window, which is already about 20 ms, and closes nothing. |
| A short timeout for every young run | Five nodes that are all paused in their first seconds would restart, although they tolerate crashes. |
| A short timeout in the first 2 s only | Slurm starts nodes over several seconds, so the founder is often alone for longer. |
| **Wait as long as the run is old, while it has never tolerated a crash** | Chosen. Waiting longer costs more than repeating the work. The floor is 3 s, or 1.5 leases. |

R13 makes a new run safe at any time, so this needs no change of the protocol and lives in the runtime. The contact file carries the
age. A run is exempt once a client needs a restart marker, or a member lacks the directory.

- Members must decide too: they answer joiners, so a run of nine members and one dead voter looked alive from outside.
- A stale contact file is not enough for a member, since a blocked disk must not end a run. It also asks the writer. The quorum
  age would have said the same, but is overdue only after 4.7 s with 12 members.
- A member counts at most 1.25 s between two observations, or a pause of all nodes would end the run when they resume.
- A slow file server could make every founder look dead. The founder therefore writes contacts from the claim on, not only while
  it loads a snapshot, and each process doubles its timeout with each start that it has given up.

With the founder stopped 0.1 ms to 0.2 s after its claim, all workers were busy after 3.5 to 3.6 s in the 16 cases that needed a
new run, and after 2.2 to 3.3 s in the 8 that evicted it (a loaded host).

## Path calls of a waiting node

| Change | Calls per second while a founder loads |
|---|---|
| Release 0.1: 12 calls, ten times a second | 118 |
| List the two directories, and open only `job.json` and the contacts; read the token only to join | 40 (calculated) |
| Also slow down to four passes a second, and after 16 s to one | 4 |

Slowing down at once would add up to 2 s to the recovery above. Members read the directory every 5 s, which is 4,800 calls per second
at 2,000 nodes (calculated). Their interval now grows with the member count, so that all together make at most 160.

**NFS was not tried.** The kernel of the development machine has neither a client nor a server, and no modules:
`mount -t nfsd` fails with "unknown filesystem type". What the code assumes about NFS is from its documented semantics.
