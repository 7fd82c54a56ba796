# A replayed update changed the witness of a record

- **Found by.** A model that tested the [client journals](client-journals.md).
- **Symptom.** After an automatic resume, a record had a client's witness, although a task had stored an equal value first.
- **Cause.** A record keeps the first of equal values, so its updates do not commute.
- **Fix.** As for [the repeated task](bug-repeated-task-overwrites-replayed-write.md).
- **Cost.** The same.
- **Test.** The same. `test_replayed_update_of_an_equal_value_keeps_the_witness_of_a_record` is an expected failure.
