# Braces hid the narrowing of a Minimum or a record

Found by a model that tested e13a3b1.

- **Symptom.** `context.add({cost})` with a `Minimum<int>` and the cost 2^32 + 1 gave 1.
- **Cause.** `Minimum` and `Record` are aggregates with a `std::optional`, whose converting constructor narrows without a
  diagnostic.
- **Fix.** `Context::add` and `create` of a record have overloads for braces, which convert exactly. A `Minimum<int>{cost}` that
  the user constructs is still the standard conversion.
- **Failed attempts.** Reasoned only: constructors would forbid designated initializers. A field that derives from `std::optional`
  would select the wrong overload of its comparisons.
- **Cost.** None.
- **Test.** `Numbers.BracesDoNotHideANarrowingConversion`, `InitialValueOfARecordIsExactOrRefused`.
