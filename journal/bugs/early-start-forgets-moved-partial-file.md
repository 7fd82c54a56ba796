# An early start lost the position of a transferred partial file

**Found by** a model that tested 619a17d.

**Symptom.** A node started on a transferred job directory before the partial solution file had arrived. The old output directory still
existed. After the transfer, every start failed with "was deleted" for the old path, also after `lifeline restart`.

**Cause.** Without a partial file anywhere, the founder chose the old path and stored it in `job.json` with the new job directory. That
replaced the only record of the file's position relative to the job directory.

**Fix.** The founder of a moved job that finds no partial file of its snapshot reads the layout from the snapshot's root shard. If that counts
lines, and no file at the chosen path has them, it exits 1 before it writes `job.json`, and names both paths. The next start needs no
`lifeline restart`. The check also applies to a job of release 0.1, which has no such record.

**Rejected.** Keeping the old job directory in the record while no file is found: a job that has no lines yet, or takes them from the
original's finished file, would continue with a wrong record.

**Cost.** In that case only, the founder reads the root shard, and the saved lines of a file that the takeover reads again.

**Test.** `test_start_before_the_arrival_of_the_partial_file_can_be_repeated`.
