# Files that a thread of `make_search` read were not compared

- **Found by.** A model that tested the [comparison of files](private-derived-data.md).
- **Symptom.** `make_search` read two files in `std::async`, and one differed on the joiner. It was admitted, and the result was wrong.
- **Cause.** The recording was local to the calling thread.
- **Fix.** A thread inherits the recording from its creator. A recording for the whole process was rejected, since unrelated threads would make equal nodes differ. A thread that existed before is still not covered.
- **Cost.** The threads hash their files one at a time.
- **Test.** `test_node_with_one_of_several_files_changed_changes_no_result[threaded]`
