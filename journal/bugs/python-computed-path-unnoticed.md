# A file that a task loaded by a computed path could change

Found by the model that added libraries to a job's identity.

- **Symptom.** A finished job returned its stored result after the library had been rebuilt.
- **Cause.** The caller cannot know the file.
- **Fix.** The nodes record its hash in the job directory. Later calls, nodes and loads compare it. An audit hook reports `ctypes`, `exec` and extension modules, and the process's mappings show the other libraries in the user's directories.
- **Cost.** Each audited call, such as `id`, builds a tuple of its arguments.
- **Test.** `test_changed_file_that_only_a_task_finds_is_refused`, `test_file_that_a_task_generates_is_no_part_of_the_job`
