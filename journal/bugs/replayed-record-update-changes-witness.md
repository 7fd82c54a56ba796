# A replayed update changed the witness of a record

- **Found by.** A model that tested the [client journals](../client-journals.md).
- **Symptom.** After an automatic resume, a record had a client's witness, although a task had stored an equal value first.
- **Cause.** A record keeps the first of equal values, so its updates do not commute.
- **Fix.** R138: the journal keeps the stored record in place of an operand of equal value.
- **Cost.** Each such update adds the stored witness to the journal.
- **Test.** `test_replayed_update_of_an_equal_value_keeps_the_witness_of_a_record`.
