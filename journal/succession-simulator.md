# Simulating the succession of runs

**Problem.** Founding, fencing, the client log and the result called files and clocks directly. Their bugs in `bugs/` were found by reading or
by pausing one process at one chosen call, and no test lost power or had a stale NFS cache together with a pause.

## The seam

| Option | Verdict |
|---|---|
| Interpose the C library in the test program | On paper: it changes no production code, but depends on which calls `std::filesystem` makes, and on `__xstat` in old sysroots. |
| An interface at the level of `JobDirectory` | On paper: the rules for NFS, such as the repeated `link` and the wait for a new ctime, would not run. |
| **`FileSystem` at the level of system calls, and `Platform` for clocks and threads** | Chosen. All of `os/files.cpp` runs. It costs one virtual call for each system call or reading of the clock. |

`run_node_process` reaches the program and the network through `NodeHost` and `Session`. The model replaces the protocol between members by shared
state with a majority rule. The real `Node` would cover more, but its failures would mix with those that the main simulator looks for.

The threads are real, and one runs at a time. Fibers would need the C++ runtime's exception state saved at each switch, and annotations for both
sanitizers. On a loaded host, 20 seeds took 6.3 s with the threads on any CPU, and 1.1 s on one CPU, which the scheduler therefore selects.

A killed process is not unwound by an exception, which destructors with file calls would have to survive. Its calls fail without an effect until it returns.

## Where faults go

A seed makes about 5,000 file calls, most of them polling. So each seed picks a few pairs of a call and a file name, and puts most of its faults there.
A fault also makes a second one likely in the next 200 calls of that process. The clock of the ctimes ticks in 4 ms or in 1 s. The unsynced manifest
below showed in 4 of about 4,000 seeds with these last two, and in none of 6,000 without.

## Old bugs

Each fix was undone in the source, and seeds 1 to 1,000 ran.

| Bug | Undone | Failing seeds | First | Property |
|---|---|---|---|---|
| [A superseded founder overwrites `job.json`](bugs/stalled-founder-overwrites-description.md) | `record_choice` without `restrict_to_run` | 276 | 3 | `stale description` |
| [It replaces the token](bugs/late-founder-replaces-token.md) | `establish_token` without it | 8 | 147 | `wrong token` |
| [A late cancellation ends the restarted job](bugs/late-cancellation-ends-restarted-job.md) | `restrict_result_writer` restricts nothing | 4 | 795 | `stale cancellation` |
| [`lifeline restart` misses a result](bugs/restart-misses-result-stored-before-claim.md) | No second read after the claim | 12 | 55 | `stale cancellation` |
| [A superseded run answers clients](bugs/superseded-run-answers-clients.md) | No check of the fence after a sync | 8 | 19 | `lost update` |
| [The first run does not sync its log index](client-log-files.md) | That sync | 18 | 65 | `unjustified exit` |
| [Two changes in one tick of NFS 3](nfs.md) | `publish_directory_changes` does nothing | 9 or more | 113 | `unjustified exit` |
| [ESTALE counts as absence](bugs/stale-listing.md) | Only in `list_directory` | None in 200 s | | |
| [Slow renames](bugs/slow-renames-restart-job-for-ever.md) | The fixed 5 s for a starting run | 0 | | |

The last two were not traced. Each has a second defense that stayed: a lookup by name beside the listing, and the observer's own slow write test.
`SuccessionMutation` repeats four of the others in each test run, by dropping the file calls of a defense.

## New bugs

| Trigger | Effect | Fix | Found by |
|---|---|---|---|
| `lifeline restart` pauses before it deletes a cancellation. Another restart follows, and the job finishes. | The result is deleted, with the replies that it has released. | The file moves into a pending directory, which a later claim removes (R65). `RENAME_NOREPLACE` would be simpler, but NFS lacks it. | 2 of 2,000 seeds |
| A run finishes just before the next claim, and the founder's last read fails. | The founder took the error for "no result", and started from the snapshot after replies had been released. | That error ends the founder. | Reading, and then a scenario; none of 6,000 seeds |
| A writer dies before it syncs the name of its manifest. The next run lists the snapshot, and the power fails. | The job needs an operator. | A snapshot is synced before `job.json` first lists it. | 4 of about 4,000 |
| The power fails during the first snapshot. | `job.json` was not yet synced, so the job needs `restart --accept-build`. | It is synced at the start, outside a temporary directory. That adds two syncs. | 2 of 2,000 |
| The power fails after a job without a snapshot has finished, or after its first writer has died. | The directory or `result.json` loses its name. | Each writer syncs both names. | 2 of 8,000 |
| A founder pauses, and later runs delete the snapshots that it has listed. | It exits 1, and advises `restart --from-root`. | No error of a superseded founder counts. | 44 of 2,000 |
| A node pauses between its listing and its read of `job.json`. | The same advice, for a run that seems missing. | It reads again while `job.json` names a new run that the listing lacks. | 15 of 2,000 |
| A superseded founder renames its unsynced problem file over the synced one, and the power fails. | A node without the problem's arguments cannot resume the job. | That write has the fence of R65. | 1 of 5,000 |
| A founder dies between its `mkdir` and the new ctime. | On NFS 3, another machine never sees the claim, and repeats its own for ever. | A loser that cannot list the run advances the ctime. | 1 of 5,000 |
| `lifeline restart` deletes a result while a member is about to keep it. | The member exits 1. | Absence is no error there. | 1 of 4,000 |

**Wrong guess.** The checker first took the final result for an acknowledgement of the logged updates. Then the second bug passed, since the next run
replayed them all. Such replies depend on all tasks, so no later run may start.

## Not modelled

Members with `--seed`, the solution file, several shards, copied or damaged directories, crash counts, and the rest of `RunSession`.
