# Decoding an empty class zeroed a byte of its neighbor

Found by a model that tested e13a3b1.

- **Symptom.** A `std::tuple<int, Unit>`, where `Unit` is empty and has a constructor, gave 1 for 1024.
- **Cause.** The decoder copied `sizeof(T)` bytes into a class that shares its address with another element. The same happened to
  a field in the tail padding of a base class that a user's `decode` reads.
- **Fix.** It copies only up to the end of the class's fields, which for an empty class is nothing. The encoding is unchanged.
- **Cost.** None.
- **Test.** `ClassLayout.EmptyClassLeavesItsNeighborAlone` and `BaseClassLeavesAFieldInItsTailPaddingAlone`.
