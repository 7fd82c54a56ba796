# `child` was a moved-from state after a steal

**Found by.** A model that tested e13a3b1.

**Symptom.** A `make_next_child` that reused the memory of `child` crashed the nodes.

**Cause.** A split moved frames out of slots that later served as `child`.

**Fix.** A split destroys the slots above the new top, so the next `child` is default-constructed.

**Cost.** Those slots allocate again after a split.

**Test.** `UserState.ChildIsNotMovedFromAfterASplit`
