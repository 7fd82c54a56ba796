# A file that `make_search` had closed stayed locked

- **Found by.** A model that tested the [comparison of files](private-derived-data.md).
- **Symptom.** A `make_search` that released a shared `flock` by `fclose`, and then took an exclusive one, hung.
- **Cause.** The library kept a duplicate of the descriptor, which shares the lock.
- **Fix.** Small files are hashed at once. A large one is opened again through `/proc/self/fd`.
- **Cost.** Every search reads each file below 64 MiB once more. Closing a large file at the end of `make_search` releases the `fcntl` locks that the process has on it.
- **Test.** `test_closing_a_file_in_make_search_releases_its_lock`
