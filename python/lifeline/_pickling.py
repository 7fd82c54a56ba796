"""Pickles values whose classes a node cannot import, as those of a script or a notebook."""

import contextlib
import dataclasses
import enum
import functools
import hashlib
import importlib
import io
import pickle
import sys
import types
import typing
from collections.abc import Iterable
from typing import Any, NamedTuple

from ._references import SEARCH_ROOT, ObjectIndex, Reference, initial_objects, make_resolver
from ._sets import BASE_SET_TYPES, SetProxies

# The classes and functions that came with the search, by module and qualified name.
definitions: dict[tuple[str, str], Any] = {}

DATA_TYPES = {str, bytes, tuple, list, dict}
LRU_CACHE_TYPE = type(functools.cache(id))
# cloudpickle 2 copies these, and a dataclass of the script then has no `fields()`.
DATACLASS_SENTINEL_NAMES = {
    id(getattr(dataclasses, name)): name
    for name in ("MISSING", "_FIELD", "_FIELD_CLASSVAR", "_FIELD_INITVAR")
}
SKELETON_MAKERS = {"_make_skeleton_class": 4, "_make_skeleton_enum": 5}  # The index of a random id.
HASHED_CODE_FIELDS = (
    "co_code",
    "co_consts",
    "co_names",
    "co_varnames",
    "co_argcount",
    "co_flags",
    "co_exceptiontable",
)


def get_definition_name(definition: Any) -> tuple[str, str]:
    return definition.__module__, definition.__qualname__


def find_definition(module_name: str, qualified_name: str) -> Any:
    if (module_name, qualified_name) in definitions:
        return definitions[module_name, qualified_name]
    return functools.reduce(getattr, qualified_name.split("."), importlib.import_module(module_name))


def make_cached_function(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


@functools.cache
def get_pickler_class() -> Any:
    """Defer the import, since a node finds cloudpickle by the `sys.path` that comes with the search."""
    cloudpickle: Any = importlib.import_module("cloudpickle")

    class Pickler(cloudpickle.CloudPickler):  # type: ignore[misc]
        """Collects the definitions that it pickles by value, and refers to those of `known_definitions`."""

        def __init__(self, file: Any, known_definitions: dict[tuple[str, str], Any]) -> None:
            super().__init__(file, pickle.HIGHEST_PROTOCOL)
            self.known_definitions = known_definitions
            self.new_definitions: list[Any] = []

        def reducer_override(self, value: Any) -> Any:
            if isinstance(value, LRU_CACHE_TYPE) and value.__module__ == "__main__":
                return make_cached_function, (value.__wrapped__, value.cache_parameters())  # type: ignore
            if isinstance(value, functools.cached_property):  # Before Python 3.12, it holds a lock.
                return functools.cached_property, (value.func,), {"attrname": value.attrname}
            if issubclass(type(value), types.ModuleType):  # cloudpickle refuses a subclass.
                return self.dispatch_table[types.ModuleType](value)
            if id(value) in DATACLASS_SENTINEL_NAMES:
                return find_definition, ("dataclasses", DATACLASS_SENTINEL_NAMES[id(value)])
            if not isinstance(value, (type, types.FunctionType)):
                return NotImplemented
            if self.known_definitions.get(get_definition_name(value)) is value:
                return find_definition, get_definition_name(value)
            reduction = super().reducer_override(value)
            if reduction is not NotImplemented:
                self.new_definitions.append(value)
                if vars(value).get("__orig_bases__") == (typing.NamedTuple,):  # It is no valid base.
                    metaclass, name, _, *arguments = reduction[1]
                    return reduction[0], (metaclass, name, (tuple,), *arguments), *reduction[2:]
            return reduction

    return Pickler


class PickledSearch(NamedTuple):
    data: bytes  # The input of load_search().
    definitions: list[Any]  # The classes and functions that it contains.
    objects: list[tuple[Reference, Any]]  # All that it contains, with the references that nodes give them.


def dump_search(search: object, module_objects: ObjectIndex) -> PickledSearch:
    set_proxies = SetProxies()

    class SearchPickler(get_pickler_class()):  # type: ignore[misc]
        def persistent_id(self, value: Any) -> Any:
            entry = module_objects.get(id(value))
            return entry[0] if entry else set_proxies.find_proxy(value)

    file = io.BytesIO()
    pickler = SearchPickler(file, {})
    pickler.dump(search)
    contained_definitions = list(pickler.new_definitions)
    named_definitions = {get_definition_name(value): value for value in contained_definitions}
    pickler.dump(named_definitions)  # The memo makes these the same objects as in `search`.
    definitions.update(named_definitions)
    return PickledSearch(file.getvalue(), contained_definitions, name_objects(pickler.memo.copy().values()))


def name_objects(memo_entries: Iterable[tuple[int, Any]]) -> list[tuple[Reference, Any]]:
    """Every process that loads one pickle has the same memo."""
    return [((SEARCH_ROOT, (index,)), part) for index, part in memo_entries if type(part) not in DATA_TYPES]


def add_search_objects(entries: Iterable[tuple[Reference, Any]]) -> None:
    initial_objects.user_module_names.update(
        name for (name, _), value in definitions.items() if isinstance(value, type) and name != "builtins"
    )
    initial_objects.add_objects(entries)


def load_search(pickled_search: bytes) -> Any:
    resolve_reference = make_resolver()

    class SearchUnpickler(pickle.Unpickler):
        def persistent_load(self, value: Any) -> Any:
            return value if type(value) in BASE_SET_TYPES else resolve_reference(value)

    unpickler = SearchUnpickler(io.BytesIO(pickled_search))
    search = unpickler.load()
    definitions.update(unpickler.load())
    for name, value in definitions.items():
        if get_definition_name(value) != name:  # cloudpickle omits that of a class, and an inherited module.
            value.__module__, value.__qualname__ = name
    add_search_objects(name_objects(unpickler.memo.copy().items()))  # type: ignore[attr-defined]
    return search


def format_set_element(value: Any) -> str:
    """Return a text that does not depend on the hash seed, or raise TypeError."""
    if type(value) in BASE_SET_TYPES:
        return f"{BASE_SET_TYPES[type(value)].__name__}({','.join(sorted(map(format_set_element, value)))})"
    if type(value) is tuple:
        return f"({','.join(map(format_set_element, value))})"
    if isinstance(value, enum.Enum):
        return f"{type(value).__qualname__}.{value.name}"
    if type(value) not in (str, bytes, int, float, bool, type(None)):
        raise TypeError(type(value))
    return repr(value)


class DigestMixin:
    """Makes the output of a pickler equal in all processes that define its input in the same way."""

    def persistent_id(self: Any, value: Any) -> Any:
        if type(value) is str:  # Whether equal strings are one object differs between processes.
            is_script_path = value == getattr(sys.modules["__main__"], "__file__", None)
            return b"" if is_script_path else value.encode(errors="surrogatepass")
        if type(value) in BASE_SET_TYPES:
            with contextlib.suppress(TypeError):  # Its order can then only make equal values differ.
                return [format_set_element(value).encode()]
        return super().persistent_id(value)  # type: ignore[misc]

    def reducer_override(self: Any, value: Any) -> Any:
        if isinstance(value, types.CodeType):  # Without its file and line numbers.
            return tuple, ([getattr(value, name) for name in HASHED_CODE_FIELDS],)
        reduction = super().reducer_override(value)  # type: ignore[misc]
        if reduction is not NotImplemented and reduction[0].__name__ in SKELETON_MAKERS:
            index = SKELETON_MAKERS[reduction[0].__name__]
            reduction[2][0].pop("__firstlineno__", None)  # From a copy of the class's members.
            return reduction[0], reduction[1][:index], *reduction[2:]
        return reduction


def compute_digest(search: object) -> str:
    """Hash `search` with its code."""

    class BasePickler(get_pickler_class()):  # type: ignore[misc]
        def persistent_id(self, _value: Any) -> None:
            return None

    class DigestPickler(DigestMixin, BasePickler):
        pass

    digest = hashlib.sha256()
    DigestPickler(types.SimpleNamespace(write=digest.update), {}).dump(search)
    return digest.hexdigest()
