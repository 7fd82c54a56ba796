# `check` fails a floating-point sum that cancels (open)

- **Found by.** A model that summed the magnetization of a spin chain without a field.
- **Symptom.** `result/M is "1.8e-12", but the sequential search gives "1.5e-12"`.
- **Cause.** The tolerance is relative to the sequential result, which here consists of rounding errors.
- **Why it is open.** The size of the terms is not in the result. A tolerance relative to the largest number of the result would hide every difference of a field in small units, such as joules. Measuring the errors by a second grouping of the terms would excuse a `combine` that is not associative, which the check should find. The message now names this cause.
- **Test.** `ResultComparisonTest.AcceptsTheRoundingErrorsOfASumThatCancels`, an expected failure
