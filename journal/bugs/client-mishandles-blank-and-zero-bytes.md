# `lifeline client` read two kinds of line only in part

**Found by.** A model that tested e13a3b1.

**Symptom.** A request behind 1 MiB of blanks got no reply. A line with a zero byte was acknowledged, although its rest was
ignored.

**Cause.** The line was tested for blankness after it was cut. The JSON parser ends at a zero byte.

**Fix.** Both get `bad_request`.

**Cost.** None.

**Test.** `test_client_refuses_lines_that_it_would_read_only_in_part`
