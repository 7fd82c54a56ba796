# GCC accepted pointers in a private array or a packed class

Found by a model that tested e13a3b1. [A declaration](../declared-pointer-freedom.md) has since replaced this fix and its tests.

- **Symptom.** Such a task compiled, and crashed on another node.
- **Cause.** GCC 12's constant bit cast does not look into arrays, and is impossible for a class without a `constexpr`
  constructor, whose alignment of 1 was then taken as proof.
- **Fix.** The optimizer's type-based alias analysis knows every field. A function that never runs stores a `void*`, a word of an
  unrelated type, and then the class. If only the word is still a known constant, the class has a pointer, and a call with the
  `error` attribute remains. Clang now needs the bit cast for every class of alignment 1. The `optimize` attribute enables
  the analysis at every optimization level. Clang's `__builtin_dump_struct` passes every field to a template, which finds a pointer under
  `#pragma pack(2)` or `(4)`. A class that this builtin refuses, for a bit-field of a type such as `char32_t`, is a compile error.
- **Failed attempts.** An anonymous union or a lambda capture does not make a class with private fields a template argument. A bit cast in the
  constructor of a union finds the packed pointer, but not the array. The `optimize` attribute first seemed useless, because at `-O0` the calls of
  `std::move` and of placement `new` stay, and hide the store. A trivial assignment calls nothing, but missed a class with a `const` field, and so did an
  `always_inline` placement `new`. The probe now initializes a variable whose address has escaped.
- **Beside an array of `char`.** Such a class may alias every type, so both stores become unknown, exactly as for a correct class. A second probe uses GCC 12's
  points-to analysis, which merges adjacent fields unless one may hold a pointer. It stores two addresses on either side of a boundary. If the optimizer tells them
  apart and no padding is there, a pointer is. A class without padding takes one probe, and any other one for each word. Of 5,200 generated classes without pointers,
  under eleven sets of options, none was refused. Of 100 with an array of pointers and one of `char`, 90 were.
- **Open.** A class with an array of `char`, and padding or a floating-point field, that is packed, has over 256 bytes, or has a bit-field or padding after its pointers.
  Padding separates fields for the analysis as a pointer does. The first two would take a probe for each byte or word, each of which copies the class.
- **Cost.** One function with up to 33 probes for each class that is copied as bytes. With Clang, a class of alignment 1 with a union or a
  bit-field needs `is_pointer_free`, and so does one of 8 bytes or more that the builtin refuses.
- **Test.** `CompileError.POINTER_ARRAY_IN_TASK`, `PACKED_POINTER_IN_TASK` and `POINTER_UNDER_PRAGMA_PACK`; the tests of `test_value_limits.py` that
  compile a class. `test_private_array_of_pointers_before_a_bit_field_and_an_array_of_char_is_refused` is an expected failure.
