# The codec zeroed field bytes of a class

Found by a model that tested e13a3b1.

- **Symptom.** A class with `std::array<Element{double, int}, 8>` and a following `int` gave 50206280 for 27465213, with exit code
  0.
- **Cause.** GCC clears the padding of an array of over 64 bytes in a loop, and GCC 12 then computes the later offsets from the
  array's start (PR 115527). `__builtin_clear_padding` so zeroed field bytes and left the real padding.
- **Fix.** Inside a union GCC emits no loop. The builtin now runs once for each class, on a union of it that is filled with ones.
  The codec ANDs that mask into the encoded bytes, so it no longer relies on the padding of an object staying zero either.
- **Failed attempts.** With the optimizer on, the union of 30,000 elements took 19 s to compile, so that function has `-O0`.
- **Cost.** A guarded static and an AND for each such value. The mask's function has a store for each gap: 1 s of compilation for
  an array of 30,000 padded elements, and 3.7 s for 200,000.
- **Test.** `ClassLayout.EncodingHasEveryFieldAndZeroPadding`, whose expected bytes come from assignments to each field.
