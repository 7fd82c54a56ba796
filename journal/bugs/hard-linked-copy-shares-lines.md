# A hard-linked copy overwrote lines of the original

**Found by** a model that tested 4558818.

**Symptom.** The finished original lost 2 or 3 of 300 lines when its `cp -al` copy ran.

**Cause.** Both wrote in place to one inode. They also appended to one `timeline.jsonl`.

**Fix.** A writer replaces a file that has a second link.

**Cost.** One copy of each file.

**Test.** `test_hard_linked_copy_changes_no_file_of_the_original`.
