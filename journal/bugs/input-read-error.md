# A read error cut the input file

**Found by.** A model that tested e13a3b1.

**Symptom.** An `EIO` in the middle of a graph gave a smaller optimum, with exit code 0.

**Cause.** The same line as in [the memory limit](input-memory-limit.md): it also swallowed the exception of a failed read.

**Fix.** The same.

**Cost.** The message for a missing file now says "cannot read" in place of "cannot open".

**Test.** `ArgumentsTest.ReportsAFailedRead`
