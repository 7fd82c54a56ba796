# A complete copy waited for the original's stalled file system

**Found by** a model that tested 619a17d.

**Symptom.** A project was copied with its partial solution file, and the original's file system then stopped answering. A node on the copy
blocked without a message.

**Cause.** The founder called `stat` on the recorded paths to learn whether the new output directory was another name of the old one, and
whether the original job directory still existed.

**Fix.** It compares the recorded inode numbers first. Another number answers both questions without an access to the old paths.

**Cost.** None measured. If a file system gives a directory another inode number under a second mount, the job records the new name of its path.

**A block-level clone** has the same inode numbers, and only the recorded path tells it from a renamed job. That `stat` now has a timeout of 3 s. The node's own directory has just answered,
so a path that does not is on another file system, and the directory counts as a copy. A wrong verdict gives the job a new instance, as a mount with other inode numbers does.
No file changes its owner by it. A copy of release 0.1, or one that lacks its partial file, needs the original's files, and waits for them.

**Test.** `test_complete_copy_resumes_without_an_access_to_the_original`, `test_node_on_a_clone_does_not_wait_for_the_file_system_of_the_original`
