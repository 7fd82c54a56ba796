# A NaN key merges with another key of a std::map (open)

Found by a model that tested e13a3b1.

- **Symptom.** `++context.get_result()[NaN]` on a `std::map<double, std::uint64_t>` that is not empty counts for an existing key,
  and the job exits 0.
- **Cause.** `std::less` makes a NaN equivalent to every key. The lookup is the user's call of the standard library, and leaves no
  NaN in the map.
- **Fix.** None. A `Histogram` checks its keys.
- **Failed attempts.** These were reasoned, not built. The processor's invalid-operation flag is also raised by the NaNs that are
  allowed, as from `get_bound`, and not by the quiet comparisons of `-Ofast`. A program may not specialize `std::less<double>`.
  Refusing such maps at compile time would refuse correct programs.
- **Cost.** None.
- **Test.** `test_nan_key_in_a_map_that_is_not_empty_fails_the_job`, an expected failure.
