# What the checks of a Python search's state miss or refuse (open)

Found by a model that wrote a materials scientist's scripts for e1c5197e. `tests/python/test_known_state_checks.py` has an expected failure for each.

| Symptom | Cause | In 0.4.0 |
|---|---|---|
| 16,384 walks for 2,172, with a `cached_property` of 0.3 s | A first task of 0.25 s ends the comparison with the caller. | Wrong too |
| 0 for 64, when tasks change the array of a `cached_property` | The value of such a property counts as no change, so the children are not copied. | Wrong too |
| A correct `find_initial_solution` is refused | A lookup in a `defaultdict` counts as a change, and readers are found by the names of attributes. | Right |
| 2,000 instances take 17 s | Each set-up call compares the whole search twice. | 3 s |
