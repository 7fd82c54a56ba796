# A replaced run published its solution file over that of its successor

**Found by** a model that read the code of R133. Another reproduced it on real processes.

**Symptom.** A node was paused just before it renamed its solutions to `FILE`. A second run started, acknowledged a client's write of 3, and finished. When the first node continued, it exited 0 with the result 3, and `FILE` held 2.
That needed no `--seed` member, which the reading had assumed. A `--seed` member that had lost the directory replaced the file too.

**Cause.** The only fence of the publication was the partial file, which a successor renames. The temporary link to it survived that. And a successor only copies the partial file if the earlier run had `--seed` members, or used another path.

**Fix (R134).** A run links its partial file to a pending name with its id, checks that the partial file exists and has no mark, and renames the link.
Before that it marks each remaining partial file of an earlier run, and then removes the pending files of those runs. A marked run succeeds if `FILE` has its lines, and fails otherwise.
A node with the job directory also looks there for a later run, since it may have opened its partial file only after that run's end.

| Rejected | Why |
|---|---|
| Only the check of the job directory | The coordinator publishes, and may be a `--seed` member. |
| The later run deletes the earlier partial files | It cannot tell whether it is a copy of a job that still needs them. |
| The later run marks them when it starts | A run without clients that finishes first would have no file, although it may finish without the directory. |

**Cost.** One more directory sync for each publication, and up to three listings after the first run. An empty mark stays beside each partial file that stays.
If a running job is copied, and the copy publishes other lines as the same `FILE`, the original fails instead of replacing them, and needs `lifeline restart`.

**What remains.** A run that members without the directory have founded (R214) has an id that no later run knows, so it gets no mark. It exists only in a job that had no client then.

**Tests.** `test_paused_publication_keeps_the_solutions_of_a_later_run`, `test_replaced_run_without_clients_keeps_the_solutions_of_a_later_run` and `SolutionFile.R134*`.
