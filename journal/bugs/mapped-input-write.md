# A write through a mapping went unnoticed

**Found by.** A model that tested e13a3b1.

**Symptom.** `numpy.memmap` doubled a table in `/dev/shm` during a job, which gave 1615 for 1000 or 2000.

**Cause.** Only the size and the modification time were compared. A tmpfs sets no time for such a write. A disk file system sets
it only when the page is clean.

**Fix.** A node flushes the file when it opens it, which write-protects its pages, so the next write sets the time. A file in
memory is hashed again after `report`, and by each node for 1% of the time. That missed a late write to the copy of a node that
does not report. So tasks now share the pages of a file in memory only while the kernel proves that it has had no writer: a read lease, taken and
released at once, shows a present writer, and inotify one that has closed. Workers check that before each publication. Otherwise the node moves a private
copy to the address of the mapping, and hashes the file again. A change that is exactly undone before that hash is not seen.

**Not chosen.** By reasoning only: always copying doubles the memory of the largest inputs. A lease that is held would block a writer for 45 s while a
node is paused. Hashing before every publication costs a pass for each steal.

**Cost.** A join waits for the flush of a file that was just written. The result waits for one pass over a file in memory. Each process copies such a
file if it has had a writer, if another user owns it, or if the user has no inotify instance left. Until then a publication makes four more system calls.

**Test.** `test_write_through_a_mapping_fails_the_job`, `test_late_write_through_a_mapping_of_the_copy_of_a_node_changes_no_result`,
`test_file_in_memory_is_shared_until_it_has_a_writer`, `test_write_through_a_mapping_just_before_a_leave_changes_no_result`. At 5e731dd the third fails, and the last gives a
wrong sum in 4 of 4 runs. The second passes there too.
