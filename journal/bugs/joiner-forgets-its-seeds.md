# A joiner forgot its seeds

**Found by** a model, from a failure of `test_killed_job_resumes_with_the_updates_of_its_clients` on a loaded machine.

**Symptom.** Two machines of a `--hosts` job exited 1 after the join timeout, although the storage node ran at its fixed address.

**Cause.** The first summary replaced a joiner's contacts by the members of that moment. The only one crashed.

**Fix.** The seeds stay contacts.

**Cost.** None measurable: a joiner asks one contact at a time.

**Test.** `test_joiner_returns_to_its_seeds_when_all_members_that_it_knows_crash`.
