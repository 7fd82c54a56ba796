# The order of equal inputs made the job refuse a node

- **Found by.** A model that tested the [comparison of the threads' files](input-read-on-helper-thread.md), before its release.
- **Symptom.** Inputs passed through one temporary file in the order of a directory, or through one for each thread in the order of a queue. Joiners with equal inputs were refused.
- **Cause.** Each path was hashed with the sequence of its contents.
- **Fix.** The contents are a set. Those of the threads' files with equal names are one set.
- **Cost.** Inputs that are exchanged within one temporary file are not detected.
- **Test.** `test_node_that_unpacks_equal_inputs_in_another_order_is_admitted`
