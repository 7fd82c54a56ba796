# The tool acted on the job that had taken a dead job's address

**Found by** a model that tested e13a3b1.

**Symptom.** `wait` printed the other job's result, and `cancel` ended it.

**Cause.** The tool accepted any process with the token at an address of `contacts.json`.

**Fix.** That file names the [job id](../job-identity.md) of its addresses. The tool also ignores the contacts of a copied directory, with
which `cancel` on a backup ended the original.

**Cost.** Where inode numbers differ between mounts, a command waits up to 1 s for a refresh of the contact file.

**Test.** `test_tools_and_clients_of_a_dead_job_leave_its_successor_alone`, `test_copy_of_a_running_job_reaches_no_member`.
