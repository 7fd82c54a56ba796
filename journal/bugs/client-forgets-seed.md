# A client forgot its seed

**Found by** a model that tested 4558818.

**Symptom.** In a job of over 32 members, half of the clients with `--seed` never found the next run.

**Cause.** The addresses of other members displaced the seed from the contacts.

**Fix.** The client adds its seeds again whenever it would reread the directory. It also does both after a second without a result, since the members
of a superseded run may answer and hold its calls.

**Cost.** None.

**Test.** `test_client_returns_to_its_seed_after_other_members_have_displaced_it`.
