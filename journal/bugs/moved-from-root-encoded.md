# A moved-from root was encoded

**Found by.** A model that tested e13a3b1.

**Symptom.** A keyed space whose root has no key crashed in the user's `encode` at the first split.

**Cause.** The root was moved out of the start frame, which stays at the bottom of the stack.

**Fix.** The root is copied.

**Cost.** One copy for each search.

**Test.** `UserState.RootWithoutAKeyCanBeEncodedWhileItsChildrenRun`
