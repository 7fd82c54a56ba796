# A prefetching thread ended the comparison of all files

- **Found by.** A model that tested the [comparison of the threads' files](input-read-on-helper-thread.md), before its release.
- **Symptom.** A joiner with another input was admitted, and the job gave about 760,000 for 557,056.
- **Cause.** The names included whatever a detached thread had opened so far, and nodes with other names compare no contents.
- **Fix.** Only the calling thread's files count among the names.
- **Cost.** Equal nodes whose threads open other files are refused. So are those that write a log into an empty file that is open for reading too, which looks like [a cache](filled-cache-refuses-nodes.md). Both are a known issue.
- **Test.** `test_other_files_of_a_thread_do_not_end_the_comparison`
