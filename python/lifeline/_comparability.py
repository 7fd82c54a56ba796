"""Decides whether Python compares the instances of a class by their contents, as the nodes do."""

import collections
import dataclasses
import enum
import functools
import numbers
from typing import Any

MAX_CACHED_CLASS_COUNT = 1024
SCALAR_TYPES = (int, float, complex, str, bytes, bytearray)
CONTAINER_TYPES = (tuple, list, set, frozenset, dict, collections.Counter, collections.OrderedDict)


def find_owner(kind: type, method_name: str) -> type:
    return next(base for base in kind.__mro__ if method_name in vars(base))


def list_compared_fields(kind: Any) -> list[str]:
    return [field.name for field in dataclasses.fields(kind) if field.compare]


def is_generated(kind: type, method_name: str) -> bool:
    """Whether `dataclass` has written the method. Its parameters do not tell, since an own one wins."""
    code = getattr(getattr(kind, method_name), "__code__", None)
    return dataclasses.is_dataclass(kind) and getattr(code, "co_qualname", "").startswith("__create_fn__")


def is_library_type(kind: type) -> bool:
    """Whether it is a built-in type, the array of NumPy, or a rational number that refines no other."""
    return (
        kind in SCALAR_TYPES + CONTAINER_TYPES
        or (kind.__module__, kind.__name__) == ("numpy", "ndarray")
        or (issubclass(kind, numbers.Rational) and not any(map(is_concrete_number, kind.__bases__)))
    )


def is_concrete_number(kind: type) -> bool:
    return kind is int or (kind.__module__, kind.__name__) == ("fractions", "Fraction")


@functools.lru_cache(MAX_CACHED_CLASS_COUNT)
def has_known_equality(kind: type) -> bool:
    owner = find_owner(kind, "__eq__")
    if is_library_type(owner):
        return True
    if is_generated(kind, "__eq__"):
        return list_compared_fields(kind) == list_compared_fields(owner)
    if issubclass(kind, enum.Enum):  # Its own `__eq__` is harmless if it tells all members apart.
        members: list[Any] = list(kind)
        return owner is object or all(
            member != other for index, member in enumerate(members) for other in members[:index]
        )
    return False


@functools.lru_cache(MAX_CACHED_CLASS_COUNT)
def has_known_order(kind: type) -> bool:
    """A class without an order qualifies. Python would raise when it compares two, so any order is right."""
    owners = {name: find_owner(kind, name) for name in ("__lt__", "__gt__")}
    return all(
        owner is object or is_library_type(owner) or is_generated(kind, name)
        for name, owner in owners.items()
    )
