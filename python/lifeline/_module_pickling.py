"""Pickles and hashes the values of the variables in the caller's own modules."""

import contextlib
import ctypes
import enum
import functools
import hashlib
import io
import pickle
import sys
import threading
import types
import weakref
from collections.abc import Container
from typing import Any, NamedTuple

from ._pickling import LRU_CACHE_TYPE, DigestMixin, find_definition, get_pickler_class, make_cached_function
from ._references import SCALAR_TYPES
from ._sets import BASE_SET_TYPES, SetProxies

# Their identity does not matter, or a pickle refers to them by name.
UNSHARED_TYPES = (
    *SCALAR_TYPES,
    tuple,
    frozenset,
    type,
    enum.Enum,
    types.ModuleType,
    types.FunctionType,
    types.CodeType,
    types.MappingProxyType,
)
HANDLE_TYPES = (ctypes.CDLL, ctypes.CFUNCTYPE(None).__base__, io.TextIOWrapper)
LOCK_MAKERS = {type(make_lock()): make_lock for make_lock in (threading.Lock, threading.RLock)}


def get_namespace(owner: Any) -> dict[str, Any]:
    """An attribute lookup would load a lazy module."""
    return dict(object.__getattribute__(owner, "__dict__"))


def is_named_value(value: Any) -> bool:
    if issubclass(type(value), types.BuiltinFunctionType):
        return value.__self__ is None or isinstance(value.__self__, types.ModuleType)
    return issubclass(type(value), UNSHARED_TYPES)


def index_library_objects(own_names: Container[str]) -> dict[int, tuple[str, str]]:
    """Return the module and the name of objects such as `os.environ`, by id. Each process has its own."""
    ranks: dict[int, tuple[bool, int, str, str]] = {}
    for module_name, module in sys.modules.copy().items():
        if module_name in own_names or module_name in ("__main__", "__mp_main__", "builtins"):
            continue
        package = module_name.partition(".")[0]
        members = get_namespace(module) if issubclass(type(module), types.ModuleType) else {}
        for name, value in members.items():
            if not is_named_value(value) and not name.startswith("__"):
                # A digest must not depend on which other modules have imported the object.
                is_foreign = str(type(value).__module__).partition(".")[0] != package
                rank = is_foreign, len(module_name), module_name, name
                ranks[id(value)] = min(rank, ranks.get(id(value), rank))
    return {key: rank[2:] for key, rank in ranks.items()}


def make_function(code: types.CodeType, module: types.ModuleType) -> types.FunctionType:
    return types.FunctionType(code, vars(module), closure=tuple(types.CellType() for _ in code.co_freevars))


def set_function_state(function: Any, state: tuple[dict[str, Any], list[Any]]) -> None:
    attributes, cells = state
    for name, value in attributes.items():
        setattr(function, name, value)
    for cell, source_cell in zip(function.__closure__ or (), cells):
        with contextlib.suppress(ValueError):  # The cell is empty.
            cell.cell_contents = source_cell.cell_contents


def reduce_function(function: Any, module: types.ModuleType) -> Any:
    """Unlike that of cloudpickle, the copy uses the global variables of `module`."""
    names = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__")
    attributes = {name: getattr(function, name) for name in (*names, "__annotations__", "__dict__")}
    state = attributes, list(function.__closure__ or ())
    return make_function, (function.__code__, module), state, None, None, set_function_state


@functools.cache
def get_variable_pickler_class() -> Any:
    class VariablePickler(get_pickler_class()):  # type: ignore[misc]
        """Pickles the user's functions by value, since their names may mean other ones on a node."""

        def __init__(self, file: Any, codec: "VariableCodec") -> None:
            super().__init__(file, {})
            self.set_proxies = SetProxies()
            self.codec = codec
            self.function_ids: set[int] = set()

        def persistent_id(self, value: Any) -> Any:
            return self.codec.library_objects.get(id(value)) or self.set_proxies.find_proxy(value)

        def reducer_override(self, value: Any) -> Any:
            if isinstance(value, LRU_CACHE_TYPE) and self.is_user_module(value.__module__):
                return make_cached_function, (value.__wrapped__, value.cache_parameters())  # type: ignore
            if type(value) in LOCK_MAKERS:
                return LOCK_MAKERS[type(value)], ()
            if type(value) is weakref.WeakKeyDictionary:  # The cache of `functools.singledispatch`.
                return weakref.WeakKeyDictionary, (), None, None, iter(list(value.items()))
            if not isinstance(value, types.FunctionType):
                return super().reducer_override(value)
            module_name = value.__globals__.get("__name__")
            is_library_code = not (self.is_user_module(module_name) or self.is_user_module(value.__module__))
            if is_library_code and super().reducer_override(value) is NotImplemented:
                return NotImplemented
            self.function_ids.add(id(value))
            module = sys.modules.get(str(module_name))
            if module_name != "__main__" and getattr(module, "__dict__", None) is value.__globals__:
                return reduce_function(value, module)  # type: ignore[arg-type]
            return self._dynamic_function_reduce(value)

        def is_user_module(self, name: Any) -> bool:
            return name == "__main__" or name in self.codec.own_names

    return VariablePickler


@functools.cache
def get_variable_digester_class() -> Any:
    class VariableDigester(DigestMixin, get_variable_pickler_class()):  # type: ignore[misc]
        """Also accepts handles: native code and text files, which each process makes for itself."""

        def __init__(self, file: Any, codec: "VariableCodec") -> None:
            super().__init__(file, codec)
            self.has_handle = False
            self.sets: dict[int, Any] = {}  # By id.
            self.code_constant_ids: set[int] = set()

        def persistent_id(self, value: Any) -> Any:
            is_variable_set = type(value) in BASE_SET_TYPES and id(value) not in self.code_constant_ids
            if is_variable_set and id(value) not in self.codec.library_objects:
                self.sets[id(value)] = value
            return super().persistent_id(value)

        def reducer_override(self, value: Any) -> Any:
            if isinstance(value, types.CodeType):
                self.code_constant_ids.update(map(id, value.co_consts))
            if isinstance(value, (type, types.FunctionType, types.CodeType)):
                return super().reducer_override(value)
            if isinstance(value, HANDLE_TYPES):
                return self.reduce_handle(value)
            if callable(value) and not self.is_user_module(type(value).__module__):
                if "__wrapped__" in getattr(value, "__dict__", ()):  # A compiler has random ids and caches.
                    return tuple, ([type(value), value.__wrapped__],)
            reduction = super().reducer_override(value)
            is_code = hasattr(type(value), "__get__") or (callable(value) and hasattr(value, "__name__"))
            if reduction is not NotImplemented or not is_code or type(value) in self.dispatch_table:
                return reduction
            try:
                return value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
            except (TypeError, ValueError):
                return self.reduce_handle(value)

        def reduce_handle(self, value: Any) -> Any:
            self.has_handle = True
            name = value._name if isinstance(value, ctypes.CDLL) else getattr(value, "__name__", "")
            return str, (f"{type(value).__name__} {name}",)

    return VariableDigester


class VariableUnpickler(pickle.Unpickler):
    def persistent_load(self, name_or_set: Any) -> Any:
        return find_definition(*name_or_set) if type(name_or_set) is tuple else name_or_set


class Description(NamedTuple):
    digest: str
    has_handle: bool
    shared_ids: set[int]  # Of the objects that another variable may refer to as well.
    set_order_hash: int  # Equal in two processes only if their sets have equal hashes in the same order.


class VariableCodec:
    def __init__(self, own_names: Container[str]) -> None:
        self.own_names = own_names
        self.library_objects = index_library_objects(own_names)
        self.memos: list[Any] = []  # They keep the objects of `shared_ids` alive.

    def describe_value(self, value: Any) -> Description:
        """Raise the exception of a part that is no handle, and cannot be pickled."""
        digest = hashlib.sha256()
        digester = get_variable_digester_class()(types.SimpleNamespace(write=digest.update), self)
        digester.dump(value)
        memo = {key: part for key, (_, part) in digester.memo.copy().items() if not is_named_value(part)}
        memo.update({key: part for key, part in digester.sets.items() if isinstance(part, set)})
        self.memos.append(memo)
        return Description(
            digest.hexdigest()[:32],
            digester.has_handle,
            digester.function_ids | set(memo),
            hash(tuple(tuple(part) for part in digester.sets.values() if len(part) > 1)),
        )

    def dump_value(self, value: Any) -> bytes:
        file = io.BytesIO()
        get_variable_pickler_class()(file, self).dump(value)
        return file.getvalue()


def load_value(pickled_value: bytes) -> Any:
    return VariableUnpickler(io.BytesIO(pickled_value)).load()
