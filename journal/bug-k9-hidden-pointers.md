# GCC accepted pointers in a private array or a packed class

Found by a model that tested e13a3b1.

- **Symptom.** Such a task compiled, and crashed on another node.
- **Cause.** GCC 12's constant bit cast does not look into arrays, and is impossible for a class without a `constexpr`
  constructor, whose alignment of 1 was then taken as proof.
- **Fix.** The optimizer's type-based alias analysis knows every field. A function that never runs stores a `void*`, a word of an
  unrelated type, and then the class. If only the word is still a known constant, the class has a pointer, and a call with the
  `error` attribute remains. Clang now needs the bit cast for every class of alignment 1. The `optimize` attribute enables
  the analysis at every optimization level. Clang's `__builtin_dump_struct` passes every field to a template, which finds a pointer under
  `#pragma pack(2)` or `(4)`.
- **Failed attempts.** An anonymous union or a lambda capture does not make a class with private fields a template argument. A bit cast in the
  constructor of a union finds the packed pointer, but not the array. The `optimize` attribute first seemed useless, because at `-O0` the calls of
  `std::move` and of placement `new` stay, and hide the store. A trivial assignment calls nothing. A class that cannot be assigned still needs `-O1`.
- **Cost.** One small function for each class that is copied as bytes. With Clang, a class of alignment 1 with a union or a
  bit-field needs `is_pointer_free`.
- **Test.** `CompileError.POINTER_ARRAY_IN_TASK`, `PACKED_POINTER_IN_TASK` and `POINTER_UNDER_PRAGMA_PACK`;
  `test_private_array_of_pointers_is_refused_without_optimization`.
