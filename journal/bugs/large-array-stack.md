# A large array on the heap overflowed the stack

Found by a model that tested e13a3b1.

- **Symptom.** A witness of 1 MB, a copied state of 2 MiB, or an array of 16 MB in a map of the result ended the nodes with
  SIGSEGV, outside user code.
- **Cause.** The stacks were sized by `sizeof` of the bag and the result. Those hold such values on the heap, while the decoder
  and the skeletons pass them by value.
- **Fix.** Every type that the program decodes, and the state of an in-place skeleton, registers its size. The stacks have room
  for 32 copies of the largest; from 11 MB on, for 8 copies and 256 MiB.
- **Cost.** Address space only.
- **Test.** `test_array_on_the_heap_that_exceeds_the_stack_limit`.
