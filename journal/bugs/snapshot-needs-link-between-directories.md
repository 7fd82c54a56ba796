# Snapshots failed without hard links between directories

**Found by** a model that compared 4558818 with the documentation of BeeGFS.

**Symptom.** About every third snapshot of a large unchanged state failed with `EPERM`, under a library that imitates such a file system.

**Cause.** A snapshot links the files that it reuses from an earlier snapshot's directory. `lifeline restart` kept a damaged result in the same way.

**Fix.** Both copy the file if the link is refused, with the function that publishes a solution file across mounts. Reusing nothing instead would need a flag in the view, since members with `--seed` cannot probe the directory.

**Cost.** On such a file system, one node copies the reused files of each snapshot. No real BeeGFS was tested.

**Test.** `test_snapshots_need_no_hard_link_between_directories`.
