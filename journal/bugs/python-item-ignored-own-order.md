# A Python item ignored an overridden order

**Found by** a model that reviewed 4558818.

**Symptom.** `Minimum` returned the energy 9.0 for -3.0, for a subclass of an ordered dataclass with its own `__lt__`.

**Cause.** The check read the inherited parameters of the dataclass, missed `__gt__`, and never saw a subclass of `float`, `bytes`, `list` or `set`.

**Fix.** It looks for the class that defines each of the two methods.

**Cost.** None.

**Test.** `test_item_with_another_order_is_refused`.
