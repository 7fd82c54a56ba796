# Braces hid the narrowing of a Minimum or a record

Found by a model that tested e13a3b1.

- **Symptom.** `context.add({cost})` with a `Minimum<int>` and the cost 2^32 + 1 gave 1.
- **Cause.** `Minimum` and `Record` are aggregates with a `std::optional`, whose converting constructor narrows without a
  diagnostic.
- **Fix.** For a number, a pair or a tuple, the field `value` is an `ExactOptional`, which derives from `std::optional` and converts exactly.
  That covers `Minimum<int>{cost}`, designated initializers and assignments. Its encoding and type id are those of an optional. It has its own
  comparisons, because those of the standard take a derived class for a value.
- **Failed attempts.** Overloads of `Context::add` and `create` for braces missed every `Minimum` that the program constructs. Constructors
  would forbid designated initializers.
- **Cost.** `std::min(result.value, optional)`, and a lambda that returns both types, need a conversion to compile. libstdc++ 12 must be told
  that the class is an optional, or the constraint of its `<=>` depends on itself.
- **Test.** `Numbers.ConstructedExtremumIsExactOrRefused`, `BracesDoNotHideANarrowingConversion`, `InitialValueOfARecordIsExactOrRefused`.
