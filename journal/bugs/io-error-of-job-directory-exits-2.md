# An I/O error of the job directory was reported as a bad argument

**Found by** a model, as a lead. Another reproduced it with real processes.

**Symptom.** `node` and `run` exited 2 if the creation of `--job-dir` failed with `EIO`. A launcher stops all its nodes after that code.

**Cause.** Every error of the creation became an `ArgumentError`. The tool likewise took every error of `access` for a private directory.

**Fix.** Only errors that describe the path, such as `ENOTDIR` and `EACCES`, exit 2. The others exit 1 and name the error.

**Cost.** None.

**Also checked.** A second lead, of leavers that exit 1, was run with 3 to 12 nodes on slow storage. Only leavers with a shorter notice than the
others exited 1, which is rule R93.

**Test.** `test_io_error_of_the_job_directory_is_no_bad_argument`.
