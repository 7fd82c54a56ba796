# A Python key ignored its class's equality

**Found by** a model that tested 4558818.

**Symptom.** `spawn_unique` visited 64 necklaces for 14, one site of a dataclass with `eq=False` for three, and two equal Counters twice.

**Cause.** Each dataclass was reduced to its fields, and each subclass to its base.

**Fix.** A key is refused unless its `__eq__` is built in or generated. A Counter drops its zeros. See ../python-values.md.

**Cost.** Such a class needs a canonical key, also if its `__eq__` agreed with its fields.

**Test.** `test_key_with_another_equality_is_refused`, `test_keys_with_a_known_equality_are_merged_as_in_python`.
