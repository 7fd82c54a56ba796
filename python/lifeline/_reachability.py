"""Finds out whether objects that a process has created since it loaded the search share a mutable part."""

import enum
import gc
import logging
import re
import sys
from collections.abc import Iterable
from types import BuiltinFunctionType, CodeType, FrameType, FunctionType, ModuleType
from typing import Any

from ._reduction import LRU_CACHE_TYPE, SCALAR_TYPE_SET
from ._references import initial_objects

# A new object gets the same instance of these, so sharing one links nothing.
GLOBAL_TYPES = (type, ModuleType, enum.Enum, CodeType, FrameType, logging.Logger, re.Pattern)
STATELESS_TYPES = (object, tuple, frozenset, FunctionType, BuiltinFunctionType)


def list_referents(value: Any) -> list[Any]:
    if type(value) is FunctionType:  # Its globals would lead to everything.
        return [value.__closure__, value.__defaults__, value.__kwdefaults__]
    if not issubclass(type(value), getattr(sys.modules.get("numpy"), "ndarray", ())):
        return gc.get_referents(value)
    return [value.base, *(value.flat if value.dtype.kind == "O" else ())]


def collect_mutable_ids(roots: Iterable[Any]) -> set[int]:
    """Return those of the objects that `roots` reach without passing an object of the search or a module.

    It passes a `functools.cache`, whose entries no snapshot has.
    """
    pending, visited = list(roots), {}
    global_types = *GLOBAL_TYPES, getattr(sys.modules.get("numpy"), "dtype", ())
    while pending:
        value = pending.pop()
        is_initial = id(value) in initial_objects.references and type(value) is not LRU_CACHE_TYPE
        if id(value) not in visited and not is_initial:
            if type(value) not in SCALAR_TYPE_SET and not issubclass(type(value), global_types):
                visited[id(value)] = value
                pending += (part for part in list_referents(value) if type(part) not in SCALAR_TYPE_SET)
    return {key for key, value in visited.items() if type(value) not in STATELESS_TYPES}
