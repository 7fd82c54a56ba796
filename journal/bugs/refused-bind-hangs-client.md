# A `create` with a home hung behind a refused update

**Found by** a model that tested 4558818.

**Symptom.** Neither call was ever answered, and the timeout did not apply.

**Cause.** The home refused the `bind`, whose retry waited for a `resume_calls` that waited for the `bind`.

**Fix.** The client takes a refused `bind` to mean that the shard of the name has the object. Exempting it at the home would have changed the results
of logged requests.

**Cost.** None.

**Test.** `UncommittedUpdate.R221CreationWithAHomeFollowsARefusedUpdate`.
