# AddressSanitizer did not know the main thread's larger stack

**Found by.** The ASan stage of CI.

**Symptom.** Nodes of a program with large arrays ended at their first exception, with a false `stack-use-after-scope`.

**Cause.** A program with large values runs on a stack of its own. Since [values on the heap count too](large-array-stack.md),
a program of the sanitizer suite does. The sanitizer was not told of the switch, so it did not clear the frames that an exception
had unwound.

**Fix.** The switch is announced through the sanitizer's fiber interface, if the program has it.

**Cost.** None.

**Test.** `test_result_that_several_workers_combine_in_memory_is_exact`, in the ASan build.
