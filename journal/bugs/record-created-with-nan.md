# A record could be created with a NaN

Found by a model that tested e13a3b1.

- **Symptom.** The record stayed NaN, ignored every acknowledged update, and the job finished.
- **Cause.** Only operands were checked, and `create` stores a state.
- **Fix.** `create` of a record or an accumulator first combines the state into an empty one, which throws as an update would.
- **Cost.** One decoding for each `create` of a state with floating-point fields.
- **Test.** `GlobalRefs.ObjectThatOrdersItsValuesIsNotCreatedWithANan`.
