# The key of a family was reduced to its std::string_view

Found by a model that tested e13a3b1.

- **Symptom.** Two keys `{name, depth}` with a conversion to `std::string_view` named one accumulator.
- **Cause.** Any type with that conversion was named by it.
- **Fix.** A class is named by its conversion only if its encoding holds nothing else, and otherwise by its fields. An older job
  that uses such a key fails with `ambiguous_snapshot`.
- **Cost.** One encoding of such a key.
- **Test.** `FamilyKeys.ConversionToAStringHidesNoField`.
