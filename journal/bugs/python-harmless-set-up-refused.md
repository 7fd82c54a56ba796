# Harmless set-up code was refused

Found by a model that wrote a materials scientist's scripts for e1c5197e.

- **Symptom.** A `find_initial_solution` that read a `defaultdict` was refused, and so was a `make_root` that assigned `self.energy` while tasks read `state.energy`. Release 0.4.0 ran both.
- **Cause.** A lookup counted as a change, and readers were found by the attribute's name alone.
- **Fix.** New default entries are accepted if the readers only subscript the dict. An attribute of the search counts only where it is read through `self`, unless the search has an alias.
- **Cost.** None unless a change is found.
- **Test.** `test_initial_solution_may_read_a_defaultdict`, `test_root_may_assign_an_attribute_with_the_name_of_a_field_of_the_tasks`, and the two tests after them that require a refusal
