# `--window` and `--target` omitted the rounding error of Ising couplings

- **Found by.** A model that wrote programs from the manual.
- **Symptom.** With couplings of over 18 digits, `--window 0` listed three states for one, and no bound.
- **Cause.** Only the report of a plain optimum had the field.
- **Fix.** Both reports always have `max_rounding_error`.
- **Cost.** One more field.
- **Test.** `Ising.ReportsTheRoundingErrorWithAWindowOrATarget`
