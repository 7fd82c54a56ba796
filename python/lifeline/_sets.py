"""Keeps the iteration order of a pickled set, from which the sender may have derived other values.

That order depends on the hash seed, on addresses and on the history of the set, so a rebuilt one has another.
"""

import operator
from collections.abc import Iterator
from typing import Any


class OrderedSetMixin:
    order: tuple[Any, ...] = ()  # Empty in the result of `type(other)(elements)`.

    def __reduce__(self) -> tuple[Any, ...]:
        return make_set, (BASE_SET_TYPES[type(self)], tuple(self))  # type: ignore[arg-type]

    def copy(self) -> Any:
        return make_set(*self.__reduce__()[1])

    def __repr__(self: Any) -> str:
        text = f"{{{', '.join(map(repr, self))}}}" if self else "set()"
        return f"frozenset({text})" if isinstance(self, frozenset) else text


class OrderedFrozenSet(OrderedSetMixin, frozenset[Any]):
    def __iter__(self) -> Iterator[Any]:
        return iter(self.order) if self.order else super().__iter__()


class OrderedSet(OrderedSetMixin, set[Any]):
    """Added elements follow the others."""

    def __iter__(self) -> Iterator[Any]:
        if len(self) != len(self.order) or not self.issuperset(self.order):
            self.order = tuple(dict.fromkeys([*filter(self.__contains__, self.order), *super().__iter__()]))
        return iter(self.order)

    def pop(self) -> Any:
        if not self:
            raise KeyError("pop from an empty set")
        element = next(iter(self))
        self.remove(element)
        self.order = self.order[1:]
        return element


BASE_SET_TYPES: dict[type, Any] = {
    set: set,
    OrderedSet: set,
    frozenset: frozenset,
    OrderedFrozenSet: frozenset,
}


def make_set(base_type: Any, elements: tuple[Any, ...]) -> Any:
    """Return a set that iterates in the order of `elements`. It is a `base_type` itself where possible."""
    plain_set = base_type(elements)
    if all(map(operator.is_, plain_set, elements)):
        return plain_set
    ordered_set = (OrderedSet if base_type is set else OrderedFrozenSet)(plain_set)
    ordered_set.order = elements
    return ordered_set


class SetProxy:
    def __init__(self, value: Any) -> None:
        self.value = value

    def __reduce__(self) -> tuple[Any, ...]:
        return make_set, (BASE_SET_TYPES[type(self.value)], tuple(self.value))


class SetProxies(dict[int, SetProxy]):
    """For `persistent_id`, the only hook of a pickler that sees a set. `persistent_load` gets the set."""

    def find_proxy(self, value: Any) -> SetProxy | None:
        return self.setdefault(id(value), SetProxy(value)) if type(value) in BASE_SET_TYPES else None
