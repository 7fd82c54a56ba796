# `make_search` ran on the network thread

**Found by.** A model that tested e13a3b1.

**Symptom.** A coordinator without workers stalled for the 8 s of `make_search`, and was evicted.

**Cause.** The end of a small round was computed inline, and that built the search if no worker had.

**Fix.** It is inline only once the search exists.

**Cost.** None.

**Test.** `Program.NetworkThreadDoesNotConstructTheSearchAtTheEndOfARound`
