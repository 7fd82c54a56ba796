# A file that the `make_search` of an instance maps is not compared

Found by a model that tested 90994d78.

- **Symptom.** 196 of 400 lines were wrong, after a node with outdated files had joined.
- **Cause.** A node compares all instances only if `make_search` reads, which it learned from the kernel's count of reads.
- **Fix.** The library replaces `mmap`, and counts the mappings of files too.
- **Rejected.** The member that stores a line could construct that instance again. That needs no detection, but one member would run every `make_search` of the job.
- **Test.** `test_node_with_another_file_of_any_instance_is_refused[mapping]`
