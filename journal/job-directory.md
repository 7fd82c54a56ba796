# The job directory

Problem: hundreds of nodes start at once on NFS and must found exactly one run, a killed run must be replaced without
help, and a healthy one must never be replaced (R13). None of this was run on NFS: the tests use a local file system,
and the NFS behavior below is from its documented semantics. saved-work.md and founder-loss.md have the later changes.

## Who writes the token and the description

| Option | Verdict |
|---|---|
| Every node creates the token with `link`, then competes for `run-1` | 400 temporary files and links for one winner. Two nodes that both find a truncated token both replace it, and end with different secrets. |
| Build `run-n` under a temporary name, with its contacts, and `rename` it | No window without contacts, but every loser must first bind a port and write files, and it needs the token before it has won. |
| `mkdir run-n` first; only the winner writes or repairs anything | Chosen. A loser makes one failed `mkdir`, then reads. |

The cost is a window between the `mkdir` and the contact file. Losers poll through it with delays that start at 0.5 ms
and grow by half. `inotify` does not see other NFS clients. Each read opens the parent directory first, because a client
otherwise caches "no such file" for up to a minute. A founder that loads a snapshot for more than a second refreshes a
contact file with no address; without that, a load of over 5 s would make each waiting node claim the next run in turn.

Nothing is synced at start. The first snapshot or marker syncs the job's files, since only then is there something to lose.

## When a run is dead

- File times against the local clock: rejected, because clocks and NFS attribute caches differ between machines. The
  observer compares the contents over its own monotonic time, taken before the read.
- "Some process accepts the connection" as the answer of a contact: rejected. After a restart with fixed ports, all new
  processes find each other at the old addresses and nobody founds. A contact answers only if it is a member.
- Founding at once when all contacts refuse: rejected. The file is a sample and can lag behind a turnover, and a wrong
  guess throws away a snapshot interval. The price is 5 s on every resume after a kill.
- Contacts that are silent get the recovery timeout, since a suspended Slurm job looks like that.

A process keeps its port in the next run, for nodes with seeds. That opened a hole, found by reasoning: a joiner with
run 1's contacts could join run 2 and write snapshots into `run-1`. Replies now carry the run number, and the joiner
checks it again on admission.

## Proof that a joiner has the live directory

Equal inode numbers admitted a node on a block-level clone. It could then become the writer of markers or contacts.

| Option | Verdict |
|---|---|
| Wait for a refresh of the contact file | Up to 1 s more for every join. Kept as the fallback. |
| A challenge file or link | Blocks joins on a full or frozen disk. |
| Admit at once, and verify before the first marker | Clients wait for ever if all verified members crash first. |
| A shared `fcntl` lock that the members hold | Chosen. No copy has it, and it needs no write. |

The lock calls have their own thread, since an unreachable NFS lock server blocks them. This has not run on NFS.

## A node without problem arguments

The UTS flags all have defaults, so a bare `node` could found a job. It would race with the real founder, who would then
be refused. A bare `node` therefore only joins or resumes, unless it gets `--default-problem`.

## The result

All members know the last view, so any of them can write `result.json` with an exclusive `link`. The contact writer does
so at once, other voters after 100 ms per rank, and the rest after up to 2 s, each only if the file is still missing. The
first draft wrote it when the protocol node exited, which can take a lease if a neighbor has just died. It is now written
on another thread as soon as the view has ended.

A node with seeds has a private directory, which may be left from an earlier job. The first version printed that job's
result and exited 0. It now asks the seeds first, which costs a late node 200 ms.

## Markers of runs with seed members

Such a run writes restart markers as a precaution. When a view ends it with no marker requested, they must not block the
next run. A waiver would lift them, but also forgets task crashes, so a poison task could restart the job for ever. The
markers of that one run are deleted instead. They stay if the seed members continue on their own, so that the abandoned
directory cannot start a second history.

## A shorter wait for a run that has exited

The 5 s made a restart miss its goal of 2 s plus 1.5 times the read time. They cover the eviction of a silent writer, but a writer that has exited is evicted at once. So one missed refresh, 1.5 s,
suffices if every contact refuses. A rejecting firewall imitates that, so two more conditions apply: nobody holds the run's lock, and the run has no restart marker, since superseding such a run
loses clients' writes. A wrong verdict then needs the firewall, a file system without shared locks and a late refresh together, and costs one snapshot interval. Comparing the file's time with the
observer's clock would save the rest, but a clock error could then supersede a healthy run. From the start of 24 nodes to the first task: 5.3 s before, and 1.8 s now.
