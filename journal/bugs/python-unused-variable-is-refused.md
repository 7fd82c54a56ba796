# A module with a closed file was refused

Found by a model that tested dc1d2e01.

- **Symptom.** `with open(path, "rb") as file` at the top level of a module refused every search that imported it, and so did a CSV reader or an `npz` archive.
- **Cause.** A variable that can be neither compared nor sent refused the job when it was loaded.
- **Fix.** The node replaces the variable by an object whose every use raises that refusal, which also fails the job if a task catches it. A longer list of harmless types was rejected: an in-memory database and a closed HDF5 file look alike.
- **Cost.** Such a refusal comes with the first use, which may be late.
- **Test.** `test_variable_that_cannot_be_sent_is_accepted_if_no_task_uses_it`, `test_use_of_a_variable_that_cannot_be_sent_is_refused_although_the_task_catches_that`
