# A child of `make_search` blocked in `fopen`

- **Found by.** A model that tested the [comparison of the threads' files](input-read-on-helper-thread.md), before its release.
- **Symptom.** The job ran no task.
- **Cause.** The child inherited the mutex of the recording, which another thread held while it hashed a file.
- **Fix.** A child process records nothing.
- **Cost.** None.
- **Test.** `test_child_that_make_search_forks_during_a_read_can_open_a_file`
