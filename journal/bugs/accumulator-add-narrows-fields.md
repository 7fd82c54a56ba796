# `add` of an `Accumulator` narrowed its arguments

- **Found by.** A model that wrote programs from the manual.
- **Symptom.** `totals.add(context, 1, 5000000000)` stored 705032704 in a field of 32 bits.
- **Cause.** The operand was `T(arguments...)`, and parentheses allow narrowing for an aggregate.
- **Fix.** Each number is converted to its field of a struct or tuple as an addend is. A constructor or an `add` of the user keeps its own parameter types, which cannot be listed.
- **Cost.** A floating-point argument for an integer field needs a cast.
- **Test.** `GlobalRefs.FieldsOfAnAddendAreExactOrRefused`
