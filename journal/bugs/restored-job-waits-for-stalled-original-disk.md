# A complete copy waited for the original's stalled file system

**Found by** a model that tested 619a17d.

**Symptom.** A project was copied with its partial solution file, and the original's file system then stopped answering. A node on the copy
blocked without a message.

**Cause.** The founder called `stat` on the recorded paths to learn whether the new output directory was another name of the old one, and
whether the original job directory still existed.

**Fix.** It compares the recorded inode numbers first. Another number answers both questions without an access to the old paths.

**Cost.** None measured. If a file system gives a directory another inode number under a second mount, the job records the new name of its path.

**Open.** A node still blocks on a stalled original if the copy has the same inode numbers, as a block-level clone does, is of release 0.1, or
lacks its partial file. Only the original can tell then whose files they are, and a guess after a timeout could take another job's file.
`test_node_on_a_copy_does_not_wait_for_the_file_system_of_the_original` shows that, and is expected to fail.

**Test.** `test_complete_copy_resumes_without_an_access_to_the_original`.
