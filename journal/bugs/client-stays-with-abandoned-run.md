# A client waited for ever on a run that had left its directory

**Found by** a model as tester of the clients, by reading.

**Symptom.** The client's call stayed pending, although a later run of the job directory served others.

**Cause.** A client reread the directory only while no member answered, and the `--seed` members of the old run answered.

**Fix.** It also rereads it after a second without a result, and follows the run with the higher claimed number. That costs a waiting client one read a second.

**Test.** `test_client_of_an_abandoned_run_moves_to_the_run_of_the_directory`.
