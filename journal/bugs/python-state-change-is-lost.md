# A method's change of its state was lost

Found by a model that tested dc1d2e01.

- **Symptom.** 4342 for 4326, if the root held a list of the search and `visit` changed it in place.
- **Cause.** Before each method, a state got the initial contents of the search's objects that it held. That also undid the change by the previous method of the same state.
- **Fix.** After each method, a state whose objects have changed becomes a copy of what the method has left.
- **Cost.** A comparison after each method. It replaces the one before the next method if no other user code runs in between.
- **Test.** `test_method_may_change_a_state_that_holds_an_object_of_the_search`
