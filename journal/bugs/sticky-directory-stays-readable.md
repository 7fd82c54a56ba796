# A job in a directory of several users was readable by them

**Found by** a model that fixed [the mode of other existing directories](existing-directory-stays-readable.md).

**Symptom.** In a sticky directory, or one with files of other users, the job only warned.

**Cause.** The mode of the directory was the only protection, and such a directory must keep its mode.

**Fix.** The founder removes the permissions of others from the job's entries, and every process creates further ones without them. The mode of `job.json` tells later processes to do so.
A umask would also have changed the files of the user's tasks, and a refusal would have stopped jobs that 0.4.0 ran.

**Cost.** `lifeline share` refuses such a job.

**Test.** `test_directory_of_all_users_keeps_its_mode_and_gets_private_entries`.
