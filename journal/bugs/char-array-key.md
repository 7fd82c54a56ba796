# A char array as a key was cut at its first null character

Found by a model that tested e13a3b1.

- **Symptom.** A search with the key `char occupancies[16]` counted 9 states for 12,870.
- **Cause.** `spawn_unique` converted the array to a `std::string_view` by `strlen`, so that a literal equals a string. A family
  of objects refused such a key.
- **Fix.** The key is the string of all characters but the trailing nulls, for spawns and for families. A literal still equals its
  string. A job that began before format version 3 is refused if its program spawns such a key.
- **Cost.** None. Bytes after a terminator now count, as in any other array.
- **Test.** `EveryCharacterOfAnArrayCounts`, `test_job_of_version_2_with_a_character_array_key_is_refused_and_kept`.
