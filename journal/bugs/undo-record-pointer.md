# An undo record pointed into a copy of the state

**Found by.** A model that tested e13a3b1.

**Symptom.** A state of 16 bytes with a trail entry as its undo record gave wrong counts, or crashed.

**Cause.** The recursion passed small states by value, so the record pointed into a stack frame, and outlived it at an
interruption.

**Fix.** A state is passed by value only if the record cannot point into it: none, a number, an enumeration or a whole state.

**Not chosen.** Accepting every serializable record: views and classes with their own `encode` can point too.

**Cost.** A small state with any other record stays in memory, as larger states do. That was not measured.

**Test.** `UserState.UndoRecordMayPointIntoASmallState`
