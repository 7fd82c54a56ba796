# Which Python values the nodes may compare

**Problem.** Nodes merge keys and order items without an interpreter, so a value is reduced to its contents. That ignored a class's own `__eq__`:
the 64 binary rings of length 6 counted as 64 necklaces, not 14. The code listed what it refused, and accepted every other subclass.

| Option | Outcome |
|---|---|
| Call `__eq__` and `__hash__` on the nodes | Not built. Shards would need an interpreter, and an equality gives no encoding to route by. |
| Accept only exact built-in types | Refuses named tuples, enums, `Fraction` keys and subclasses that only add methods, which are right. |
| Refuse an own `__eq__` in every value | Refuses a state with a symmetry as the default witness, although no answer depends on its equality. |
| **Find the class that defines each comparison, and accept the known ones** | Chosen. `_comparability.py` caches the verdict for each class. |

Equality is required in keys, and in the keys and set elements of a result. Order is required in items and witnesses.

- A dataclass's parameters do not show whether a method is generated: an own `__eq__` wins over `eq=True`, and a subclass inherits the parameters. The name of the code object does.
- An enum with its own `__eq__` is accepted if that tells all members apart, as for chemical elements.
- An item may have its own `__eq__`. With an order by fields, such a class has no consistent order in Python either. Without an order, Python raises at most ties.
- The encoding of every key that was right is unchanged, so stored jobs keep their keys.
