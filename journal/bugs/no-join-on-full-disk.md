# No node could join on a full disk once the listed contacts had left

**Found by** a model, as a cost of [an earlier fix](join-on-full-disk-ends-running-job.md).

**Symptom.** Joiners exited 1 with "No space left on device", so a job under churn ran out of nodes.

**Cause.** A refresh of `contacts.json` writes a new file, which needs a free block.

**Fix.** After `ENOSPC` or `EDQUOT`, the writer overwrites the file in place. It first extends the file with blanks, so a failure leaves the
old record. A file with a second hard link is left alone, since its refresh would make a copy of the directory look alive.

**Cost.** A reader can see a mixed record during such a write, which counts as a missing file until its next read. A copy-on-write file
system refuses the overwrite too, and joiners then wait as before. The fault library of the tests now imitates that.

**Test.** `test_node_joins_on_a_full_disk_after_all_earlier_contacts_have_left`, on ext4.
`test_node_joins_on_a_full_copy_on_write_disk_after_all_contacts_have_left` is an expected failure.
