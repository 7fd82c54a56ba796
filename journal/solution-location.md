# Where the partial solution file lies

**Problem.** The partial file lay beside `FILE`, outside the job directory. After a move, a copy or a restore, the founder had to guess whether the file was its own. It compared two inode
numbers and two paths, probed the original's directory, and kept two run numbers: one for the files that it may rename, and one for those that it may shorten (R68). Over a dozen bugs
came from that, and three known issues remained.

| Option | Verdict |
|---|---|
| Segments in the job directory, joined at the end | The end takes time proportional to the output, which breaks the 5 s. |
| Always in the job directory, and published by a copy if `FILE` is on another file system | The same, for such jobs: 10 GB take 80 s at 1 Gbit/s (calculated). The output would also have to fit into the job directory, which for a plain `run` is under `TMPDIR`. And `--seed` members that share only the file system of `FILE` could no longer write. |
| The same, with `--seed` members sending their lines to a writer | Not built. It removes only the last objection, and a job without a writer could not finish. |
| **In the job directory if a hard link from there to `FILE` works, and otherwise beside `FILE`** | Chosen. The publication is a link in both cases. |

**Ownership** is now one rule. A job owns the files in its directory. It owns one beside `FILE` only while its directory has the recorded path and inode number. It copies the saved lines
from any other file, and never changes that. The rule is also the migration: an unmoved job of an earlier release continues in its file, and a moved one copies it into its directory once.

**The path of `FILE`** still has to follow a moved project. The partial file used to show which of two candidate directories is the job's. Taking the one that has the recorded position
relative to the job directory is wrong: a job that is moved beside another would overwrite that one's output. So an empty marker, `FILE.part-ID.marker`, now shows it. Its name keeps the
documented way to change the path.

**Deleted with it:** the second run number, the output directory's inode number, both probes of the original, and the files `solution-size-K`. Those told that a backup had replaced the
partial file; the checksum of the saved lines, which the founder reads for an unlisted snapshot, tells the same.

**Costs.** A moved job whose file lay beside `FILE` now always needs space for a copy, and leaves the old file. Before, it could rename that file if it had no lines beyond the snapshot. A job directory with the partial file
must not be moved while the job runs. A node that has the two directories on separate mounts, unlike the founder, publishes by a copy.

**Found by a model that tested the first version.** A `--seed` member that shared only the output directory failed the job, although one file system held both directories on the founder.
No founder can see that coming, so a given token, which such jobs have, keeps the file beside `FILE`. A node with the job directory under another path failed it too, and now uses its own path.
`FILE` got the group of the job directory; `partial-solutions` is now created beside `FILE`, and renamed.

**Wrong guess.** I expected all three known issues to end. One did. The lack of space remains for a file beside `FILE`. A block-level clone still looks at its original's path, and the cause is the job id
(`is_original_directory`), not the solution file.
