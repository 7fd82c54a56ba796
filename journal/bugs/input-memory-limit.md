# A memory limit cut the input file

**Found by.** A model that tested e13a3b1.

**Symptom.** Under `ulimit -v`, an intact graph of 138 MB gave the optimum 2 for 6, with exit code 0.

**Cause.** `add_file` read with `stream << file.rdbuf()`, which swallows the `std::bad_alloc` of the growing buffer. The parser
got a prefix.

**Fix.** `add_file` uses the checked `read_file` of the `os` layer, which allocates once. An allocation that fails, there or in
the parser, is an input error that names the file.

**Cost.** None. The peak memory is lower.

**Test.** `test_memory_limit_never_cuts_an_input_file`
