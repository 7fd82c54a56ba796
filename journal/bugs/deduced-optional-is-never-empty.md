# A deduced copy of an empty Minimum had a value

- **Found by.** A model that tested the [fix of narrowing](braced-result-narrows.md).
- **Symptom.** With `std::optional best = result.value;`, an iterative deepening stopped after its first round, and exited 0 with null for 7.
- **Cause.** `value` derives from `std::optional`, so the deduction chose `optional<ExactOptional<int>>`.
- **Fix.** A deduction guide, and a specialization of `std::hash`. The standard forbids a guide for its templates, but GCC 12 and Clang 19 accept it.
- **Not chosen.** A plain `std::optional` again, since `Minimum<int>{cost}` would narrow silently. What still differs is a compile error: a `const` value
  and a `std::optional` as the two branches of `?:`, or a template that is specialized for `std::optional`.
- **Cost.** None.
- **Test.** `Numbers.ValueOfAnExtremumDeducesAndHashesAsAnOptional`
