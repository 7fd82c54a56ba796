"""Pickles and hashes the values of the variables in the caller's own modules."""

import ctypes
import enum
import io
import pickle
import sys
import threading
from collections.abc import Container
from types import BuiltinFunctionType, CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any, NamedTuple

from ._description import Describer
from ._pickling import Pickler, dump_in_stages, find_definition
from ._reduction import (
    LRU_CACHE_TYPE,
    SCALAR_TYPES,
    call_without_depth_limit,
    get_namespace,
    reduce_cached_function,
    reduce_object,
)
from ._sets import BASE_SET_TYPES, SetProxies

# Their identity does not matter, or a pickle refers to them by name.
UNSHARED_TYPES = (
    *SCALAR_TYPES,
    tuple,
    frozenset,
    type,
    enum.Enum,
    ModuleType,
    FunctionType,
    CodeType,
    MappingProxyType,
)
HANDLE_TYPES = (ctypes.CDLL, ctypes.CFUNCTYPE(None).__base__, io.TextIOWrapper)
LOCK_MAKERS = {type(make_lock()): make_lock for make_lock in (threading.Lock, threading.RLock)}


def is_named_value(value: Any) -> bool:
    if issubclass(type(value), BuiltinFunctionType):
        return value.__self__ is None or isinstance(value.__self__, ModuleType)
    return issubclass(type(value), UNSHARED_TYPES)


def index_library_objects(own_names: Container[str]) -> dict[int, tuple[str, str]]:
    """Return the module and the name of objects such as `os.environ`, by id. Each process has its own."""
    ranks: dict[int, tuple[bool, int, str, str]] = {}
    for module_name, module in sys.modules.copy().items():
        if module_name in own_names or module_name in ("__main__", "__mp_main__", "builtins"):
            continue
        package = module_name.partition(".")[0]
        members = dict(get_namespace(module)) if issubclass(type(module), ModuleType) else {}
        for name, value in members.items():
            if not is_named_value(value) and not name.startswith("__"):
                # A digest must not depend on which other modules have imported the object.
                is_foreign = str(type(value).__module__).partition(".")[0] != package
                rank = is_foreign, len(module_name), module_name, name
                ranks[id(value)] = min(rank, ranks.get(id(value), rank))
    return {key: rank[2:] for key, rank in ranks.items()}


def is_user_function(value: Any, codec: "VariableCodec") -> bool:
    """Those are described and sent by value, since their names may mean other ones on a node."""
    return type(value) is FunctionType and (
        codec.is_user_module(value.__globals__.get("__name__")) or codec.is_user_module(value.__module__)
    )


def reduce_variable_part(value: Any, codec: "VariableCodec", protocol: int) -> Any:
    if type(value) is LRU_CACHE_TYPE and codec.is_user_module(value.__module__):
        return *reduce_cached_function(value), None, None, None, None
    if type(value) in LOCK_MAKERS:
        return LOCK_MAKERS[type(value)], (), None, None, None, None
    return reduce_object(value, protocol)


class VariablePickler(Pickler):
    def __init__(self, file: Any, codec: "VariableCodec") -> None:
        super().__init__(file)
        self.set_proxies = SetProxies()
        self.codec = codec

    def persistent_id(self, value: Any) -> Any:
        return self.codec.library_objects.get(id(value)) or self.set_proxies.find_proxy(value)

    def is_sent_by_value(self, value: Any) -> bool:
        return is_user_function(value, self.codec) or super().is_sent_by_value(value)

    def is_linked(self, module: ModuleType) -> bool:
        return module is not sys.modules["__main__"]

    def reduce_instance(self, value: Any) -> Any:
        return reduce_variable_part(value, self.codec, pickle.HIGHEST_PROTOCOL)


class VariableDescriber(Describer):
    """Also accepts handles: native code and text files, which each process makes for itself."""

    describes_all_attributes = False
    omits_library_caches = True

    def __init__(self, codec: "VariableCodec") -> None:
        super().__init__(codec.library_objects)
        self.codec = codec
        self.has_handle = False

    def is_named_definition(self, definition: Any) -> bool:
        return not is_user_function(definition, self.codec) and super().is_named_definition(definition)

    def reduce_value(self, value: Any) -> Any:
        if isinstance(value, HANDLE_TYPES):
            raise TypeError("a handle has no reduction")
        return reduce_variable_part(value, self.codec, 4)

    def describe_opaque_value(self, value: Any, error: Exception) -> bytes:
        is_code = hasattr(type(value), "__get__") or (callable(value) and hasattr(value, "__name__"))
        if not is_code and not isinstance(value, HANDLE_TYPES):
            raise error
        self.has_handle = True
        name = value._name if isinstance(value, ctypes.CDLL) else getattr(value, "__name__", "")
        return f"{type(value).__name__} {name}".encode(errors="surrogatepass")


class VariableUnpickler(pickle.Unpickler):
    def persistent_load(self, name_or_set: Any) -> Any:
        return find_definition(*name_or_set) if type(name_or_set) is tuple else name_or_set


class VariableDescription(NamedTuple):
    digest: str
    has_handle: bool
    shared_ids: set[int]  # Of the objects that another variable may refer to as well.
    set_order_hash: int  # Equal in two processes only if their sets have equal hashes in the same order.


class VariableCodec:
    def __init__(self, own_names: Container[str]) -> None:
        self.own_names = own_names
        self.library_objects = index_library_objects(own_names)
        self.shared_objects: list[Any] = []  # Keeps the objects of `shared_ids` alive.

    def is_user_module(self, name: Any) -> bool:
        return name == "__main__" or name in self.own_names

    def describe_value(self, value: Any) -> VariableDescription:
        """Raise the exception of a part that is no handle, and cannot be pickled."""
        describer = VariableDescriber(self)
        digest = describer.describe_value(value, "").compute_digest()[:32]
        parts = [part for _, part in describer.objects.values()]
        self.shared_objects.append(parts)
        return VariableDescription(
            digest,
            describer.has_handle,
            {id(part) for part in parts if type(part) is FunctionType or not is_named_value(part)},
            hash(tuple(tuple(part) for part in parts if type(part) in BASE_SET_TYPES and len(part) > 1)),
        )

    def dump_value(self, value: Any) -> bytes:
        def dump_once() -> bytes:
            file = io.BytesIO()
            dump_in_stages(value, lambda file: VariablePickler(file, self), file)
            return file.getvalue()

        data: bytes = call_without_depth_limit(dump_once)
        return data


def load_value(pickled_value: bytes) -> Any:
    value = VariableUnpickler(io.BytesIO(pickled_value)).load()
    return value[-1] if type(value) is tuple else value  # Format 1 has no stages.
