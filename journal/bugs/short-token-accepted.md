# A token of one character was accepted

**Found by** a model that listed the known limits of 4558818.

**Symptom.** An observer can test guesses offline, and the token gives code execution in Python workers.

**Cause.** Only an empty file was refused.

**Fix.** A token needs 32 characters, the length that a stored token already needed to be reused. No check can tell whether they are random.

**Cost.** Shorter tokens must be replaced.

**Test.** `test_short_token_is_refused`.
