"""Pickles searches and tasks whose classes a node cannot import, as those of a script or a notebook."""

import contextlib
import dataclasses
import functools
import hashlib
import importlib
import io
import pickle
import sys
import types
from typing import Any

# The classes and functions that came with the search, by module and qualified name.
definitions: dict[tuple[str, str], Any] = {}

LRU_CACHE_TYPE = type(functools.cache(id))
# cloudpickle 2 copies these, and a dataclass of the script then has no `fields()`.
DATACLASS_SENTINEL_NAMES = {
    id(getattr(dataclasses, name)): name
    for name in ("MISSING", "_FIELD", "_FIELD_CLASSVAR", "_FIELD_INITVAR")
}
SKELETON_MAKERS = {"_make_skeleton_class": 4, "_make_skeleton_enum": 5}  # The index of a random id.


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
            if id(value) in DATACLASS_SENTINEL_NAMES:
                return find_definition, ("dataclasses", DATACLASS_SENTINEL_NAMES[id(value)])
            if not isinstance(value, (type, types.FunctionType)):
                return NotImplemented
            if self.known_definitions.get(get_definition_name(value)) is value:
                return find_definition, get_definition_name(value)
            reduction = super().reducer_override(value)
            if reduction is not NotImplemented:
                self.new_definitions.append(value)
            return reduction

    return Pickler


def dump_task(task: object) -> bytes:
    file = io.BytesIO()
    get_pickler_class()(file, definitions).dump(task)
    return file.getvalue()


def dump_search(search: object) -> tuple[bytes, list[Any]]:
    """Return the input of load_search(), and the classes and functions that it contains."""
    file = io.BytesIO()
    pickler = get_pickler_class()(file, {})
    pickler.dump(search)
    contained_definitions = list(pickler.new_definitions)
    named_definitions = {get_definition_name(value): value for value in contained_definitions}
    pickler.dump(named_definitions)  # The memo makes these the same objects as in `search`.
    definitions.update(named_definitions)
    return file.getvalue(), contained_definitions


def load_search(pickled_search: bytes) -> Any:
    unpickler = pickle.Unpickler(io.BytesIO(pickled_search))
    search = unpickler.load()
    definitions.update(unpickler.load())
    for (_, qualified_name), value in definitions.items():
        if value.__qualname__ != qualified_name:  # cloudpickle omits that of a class.
            value.__qualname__ = qualified_name
    return search


def format_set_element(value: Any) -> str:
    """Return a text that does not depend on the hash seed, or raise TypeError."""
    if type(value) in (set, frozenset):
        return f"{type(value).__name__}({','.join(sorted(map(format_set_element, value)))})"
    if type(value) is tuple:
        return f"({','.join(map(format_set_element, value))})"
    if type(value) not in (str, bytes, int, float, bool, type(None)):
        raise TypeError(type(value))
    return repr(value)


def compute_digest(search: object) -> str:
    """Hash `search` with its code, equally in each process that defines it in the same way."""
    digest = hashlib.sha256()

    class DigestPickler(get_pickler_class()):  # type: ignore[misc]
        def persistent_id(self, value: Any) -> Any:
            if type(value) is str:  # Whether equal strings are one object differs between processes.
                return value.encode(errors="surrogatepass") if value != script_path else b""
            if type(value) in (set, frozenset):
                with contextlib.suppress(TypeError):  # Its order can then only make equal searches differ.
                    return [format_set_element(value).encode()]
            return None

        def reducer_override(self, value: Any) -> Any:
            if isinstance(value, types.CodeType):  # Without its file and line numbers.
                return tuple, (
                    [
                        value.co_code,
                        value.co_consts,
                        value.co_names,
                        value.co_varnames,
                        value.co_argcount,
                        value.co_flags,
                        value.co_exceptiontable,
                    ],
                )
            reduction = super().reducer_override(value)
            if reduction is not NotImplemented and reduction[0].__name__ in SKELETON_MAKERS:
                index = SKELETON_MAKERS[reduction[0].__name__]
                reduction[2][0].pop("__firstlineno__", None)  # From a copy of the class's members.
                return reduction[0], reduction[1][:index], *reduction[2:]
            return reduction

    script_path = getattr(sys.modules["__main__"], "__file__", None)
    DigestPickler(types.SimpleNamespace(write=digest.update), {}).dump(search)
    return digest.hexdigest()
