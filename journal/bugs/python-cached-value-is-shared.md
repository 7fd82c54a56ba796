# Children shared the changed value of a `cached_property`

Found by a model that wrote a materials scientist's scripts for e1c5197e.

- **Symptom.** 0 for 64, when tasks changed the array of a `cached_property`.
- **Cause.** Any value of such a property counted as no change.
- **Fix.** A worker takes a snapshot of the value when it is computed. A frozen dataclass of the search with such a property counts as mutable.
- **Cost.** A task that holds the owner compares the value at each spawn, and a memo in a `cached_property` now makes its owner a copy.
- **Test.** `test_changed_value_of_a_cached_property_is_passed_by_value`, `test_object_keeps_its_identity_while_its_cached_values_are_unchanged`
