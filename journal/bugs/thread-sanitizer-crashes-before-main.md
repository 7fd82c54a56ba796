# Every program with GCC's ThreadSanitizer crashes before `main`

Found by a model that ran the sanitizer suites on 6778670a. No release had this bug.

- **Symptom.** `ThreadSanitizer:DEADLYSIGNAL` and exit code 66, even for `--help`.
- **Cause.** Since 43243760 the library replaces `mmap`, which the sanitizer's runtime calls while it initializes. The replacement was not instrumented, but it called the library's `syscall`, which was.
- **Fix.** `syscall` is not instrumented, and uses no member of `std::array`, which GCC would instrument and not inline.
- **Test.** The tests with the mark `sanitizer` under the `tsan` preset. None of them passed without the fix.
- **Cost.** None.
