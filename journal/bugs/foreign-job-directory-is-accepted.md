# The owner of a directory could replace another user's result

**Found by** a model that tested e13a3b1.

**Symptom.** A job ran in an existing directory of another user, who replaced `result.json`. `wait` printed it.

**Cause.** Only a directory of the user was checked.

**Fix.** A node, launcher or submitter refuses a writable directory of another user, and one of root that others can change. A new file
shows the user's id on a mount that maps ids.

**Cost.** A job in such a directory must be moved to one of its owner. Root may use any directory.

**Test.** `test_directory_that_others_control_is_refused`.
