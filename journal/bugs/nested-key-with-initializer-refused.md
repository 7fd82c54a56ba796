# A nested struct with a member initializer was refused

Found by a model that tested e13a3b1.

- **Symptom.** A search with a `Cache<Task, int>` as a field did not compile if its `Task` had a default member initializer.
- **Cause.** The assertions were in the bodies of the reference classes, and so ran while the search was incomplete. The nested
  type is not default-constructible then, and the compiler keeps that answer.
- **Fix.** They are in the member functions.
- **Cost.** None.
- **Test.** `ReferenceToANestedTypeCanBeAFieldOfItsClass`.
