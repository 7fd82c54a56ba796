# The first asynchronous calls of a client overtook each other

**Found by** a model that tested 4558818.

**Symptom.** 20 of 20 new C++ clients got `fetch_add` results out of order, and an older `write` could win. No fault was needed.

**Cause.** Calls from before the first routes waited in one queue, and those between the routes and the next poll in another, which was sent first.

**Fix.** While the run changes, every new call joins the queue of the unrouted ones. The test is at the router's entry: in `route_call` it would put a
call that a `bind` releases behind later ones.

**Cost.** None.

**Test.** `ChosenHomes.CallsKeepTheirOrderWhileTheFirstRoutesArrive`.
