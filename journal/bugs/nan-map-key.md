# A NaN key merges with another key of a std::map (open)

Found by a model that tested e13a3b1.

- **Symptom.** `++context.get_result()[NaN]` on a `std::map<double, std::uint64_t>` that is not empty counts for an existing key,
  and the job exits 0.
- **Cause.** `std::less` makes a NaN equivalent to every key. The lookup is the user's call of the standard library, and leaves no
  NaN in the map.
- **Fix.** None. A `Histogram` checks its keys.
- **Failed attempts.** The first two were built with GCC 12 and Clang 19.
  - The processor's invalid-operation flag. Clang's quiet comparison never raises it. GCC raises it for the lookup, but equally for the comparison
    of a NaN bound, which is allowed.
  - A specialization of `std::less<double>::operator()`, which the standard forbids. It sees the lookup, but also a NaN in any heap or sort of the
    program. It misses `std::less<>`, and does not compile if an earlier header has used `std::less<double>`.
  - A sentinel with the key -infinity in each worker's map. `map[NaN]` does find that entry. But tasks would see it, and `emplace`, `insert` and every insertion
    into a set drop a NaN without touching it.
  - A class with checked lookups that derives from the map, as the type of `get_result()`. A prototype outside the library saw a direct `[NaN]`, but not one in
    a function that takes `Result&`, and `std::max` of it and a `Result` no longer compiled. It also cannot replace a map in a user's struct.
- **Why no check of the result can work.** After `++map[NaN]` the map equals that of a correct program which has incremented the existing key. Only
  refusing all such maps would remain, and the manual lists them as results.
- **Cost.** None.
- **Test.** `test_nan_key_in_a_map_that_is_not_empty_fails_the_job`, an expected failure.
