# A write through a mapping went unnoticed

**Found by.** A model that tested e13a3b1.

**Symptom.** `numpy.memmap` doubled a table in `/dev/shm` during a job, which gave 1615 for 1000 or 2000.

**Cause.** Only the size and the modification time were compared. A tmpfs sets no time for such a write. A disk file system sets
it only when the page is clean.

**Fix.** A node flushes the file when it opens it, which write-protects its pages, so the next write sets the time. A file in
memory is hashed again after `report`, and by each node for 1% of the time. One case stays open: a copy in the memory of a node
that does not report, which changes after that node's last pass.

**Not chosen.** By reasoning only: a private copy doubles the memory of the largest inputs. A read lease needs the file's owner,
and fails while a harmless writer has it open. inotify reports no write through a mapping. Hashing before every publication costs
a pass for each steal.

**Cost.** A join waits for the flush of a file that was just written. The result waits for one pass over a file in memory.

**Test.** `test_write_through_a_mapping_fails_the_job`
