# Nodes that derive another flag, enum or function are admitted

Found by a model that read the manual of 4558818.

- **Symptom.** A node whose `make_search` set another `bool` joined, and its tasks counted.
- **Cause.** Those fields were exempt, for the selection of code by processor.
- **Fix.** They are compared. See [the decision](../state-outside-the-problem.md).
- **Cost.** A search that selects a kernel for the processor needs a declaration that omits the field.
- **Test.** `test_joiner_with_other_data_is_refused[flag]`, `DerivedData.HashTellsFlagsFunctionsAndAlternativesApart`
