"""Reads the jobs of release 0.4.0, whose header has no `format`. Their digests hash these exact pickles."""

import contextlib
import contextvars
import copy
import ctypes
import enum
import functools
import hashlib
import io
import pickle
import sys
import types
import typing
import weakref
from collections.abc import Callable
from typing import Any

from . import _module_pickling, _native, _pickling
from ._copying import equal_copies, has_plain_identity
from ._description import Describer
from ._module_pickling import HANDLE_TYPES, LOCK_MAKERS, VariableCodec, VariableDescription
from ._reduction import (
    DATACLASS_SENTINEL_NAMES,
    LRU_CACHE_TYPE,
    get_type_traits,
    import_cloudpickle,
    is_user_class,
    set_attributes,
    set_state,
)
from ._references import Reference, initial_objects
from ._sets import BASE_SET_TYPES, SetProxies

SKELETON_MAKERS = {"_make_skeleton_class": 4, "_make_skeleton_enum": 5}  # The index of a random id.
HASHED_CODE_FIELDS = (
    *("co_code", "co_consts", "co_names", "co_varnames", "co_argcount", "co_flags", "co_exceptiontable"),
)

# During load_task_of_format_1(): the objects whose state differs from that in the pickle.
copied_references = contextvars.ContextVar[set[Reference]]("copied_references")


def name_stored_function(module: types.ModuleType) -> Callable[[Any], Any]:
    """Give a function the name that the stored pickles and digests have for it."""

    def rename_function(function: Any) -> Any:
        function.__module__ = module.__name__
        setattr(module, function.__name__, function)
        return function

    return rename_function


@name_stored_function(_pickling)
def make_cached_function(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


@name_stored_function(_module_pickling)
def make_function(code: types.CodeType, module: types.ModuleType) -> types.FunctionType:
    return types.FunctionType(code, vars(module), closure=tuple(types.CellType() for _ in code.co_freevars))


@name_stored_function(_module_pickling)
def set_function_state(function: Any, state: tuple[dict[str, Any], list[Any]]) -> None:
    attributes, cells = state
    for name, value in attributes.items():
        setattr(function, name, value)
    for cell, source_cell in zip(function.__closure__ or (), cells):
        with contextlib.suppress(ValueError):  # The cell is empty.
            cell.cell_contents = source_cell.cell_contents


def format_set_element(value: Any) -> str:
    if type(value) in BASE_SET_TYPES:
        return f"{BASE_SET_TYPES[type(value)].__name__}({','.join(sorted(map(format_set_element, value)))})"
    if type(value) is tuple:
        return f"({','.join(map(format_set_element, value))})"
    if isinstance(value, enum.Enum):
        return f"{type(value).__qualname__}.{value.name}"
    if type(value) not in (str, bytes, int, float, bool, type(None)):
        raise TypeError(type(value))
    return repr(value)


@functools.cache
def get_digester_classes() -> tuple[Any, Any]:
    class SearchDigester(import_cloudpickle().CloudPickler):  # type: ignore[misc]
        def __init__(self) -> None:
            self.digest = hashlib.sha256()
            super().__init__(types.SimpleNamespace(write=self.digest.update), pickle.HIGHEST_PROTOCOL)

        def persistent_id(self, value: Any) -> Any:
            if type(value) is str:
                is_script_path = value == getattr(sys.modules["__main__"], "__file__", None)
                return b"" if is_script_path else value.encode(errors="surrogatepass")
            if type(value) in BASE_SET_TYPES:
                with contextlib.suppress(TypeError):
                    return [format_set_element(value).encode()]
            return None

        def reducer_override(self, value: Any) -> Any:
            if isinstance(value, types.CodeType):
                return tuple, ([getattr(value, name) for name in HASHED_CODE_FIELDS],)
            if isinstance(value, LRU_CACHE_TYPE) and self.is_user_module(value.__module__):
                return make_cached_function, (value.__wrapped__, value.cache_parameters())  # type: ignore
            if isinstance(value, functools.cached_property):
                return functools.cached_property, (value.func,), {"attrname": value.attrname}
            if issubclass(type(value), types.ModuleType):
                return self.dispatch_table[types.ModuleType](value)
            if id(value) in DATACLASS_SENTINEL_NAMES:
                return _pickling.find_definition, ("dataclasses", DATACLASS_SENTINEL_NAMES[id(value)])
            reduction = super().reducer_override(value)
            if reduction is NotImplemented or reduction[0].__name__ not in SKELETON_MAKERS:
                return reduction
            arguments = reduction[1][: SKELETON_MAKERS[reduction[0].__name__]]
            if vars(value).get("__orig_bases__") == (typing.NamedTuple,):
                arguments = (*arguments[:2], (tuple,), *arguments[3:])
            reduction[2][0].pop("__firstlineno__", None)
            return reduction[0], arguments, *reduction[2:]

        def is_user_module(self, name: Any) -> bool:
            return bool(name == "__main__")

    class VariableDigester(SearchDigester):
        def __init__(self, codec: VariableCodec) -> None:
            super().__init__()
            self.codec, self.set_proxies = codec, SetProxies()
            self.sets: dict[int, Any] = {}  # By id.
            self.code_constant_ids: set[int] = set()

        def is_user_module(self, name: Any) -> bool:
            return self.codec.is_user_module(name)

        def persistent_id(self, value: Any) -> Any:
            library_name = self.codec.library_objects.get(id(value))
            if type(value) in BASE_SET_TYPES and id(value) not in self.code_constant_ids and not library_name:
                self.sets[id(value)] = value
            text = super().persistent_id(value)
            return library_name or self.set_proxies.find_proxy(value) if text is None else text

        def reducer_override(self, value: Any) -> Any:
            if isinstance(value, types.FunctionType):
                return self.reduce_function(value)
            if isinstance(value, types.CodeType):
                self.code_constant_ids.update(map(id, value.co_consts))
            if isinstance(value, (type, types.CodeType)):
                return super().reducer_override(value)
            if isinstance(value, HANDLE_TYPES):
                return self.reduce_handle(value)
            if callable(value) and not self.is_user_module(type(value).__module__):
                if "__wrapped__" in getattr(value, "__dict__", ()):
                    return tuple, ([type(value), value.__wrapped__],)
            if type(value) in LOCK_MAKERS:
                return LOCK_MAKERS[type(value)], ()
            if type(value) is weakref.WeakKeyDictionary:
                return weakref.WeakKeyDictionary, (), None, None, iter(list(value.items()))
            reduction = super().reducer_override(value)
            is_code = hasattr(type(value), "__get__") or (callable(value) and hasattr(value, "__name__"))
            if reduction is not NotImplemented or not is_code or type(value) in self.dispatch_table:
                return reduction
            try:
                return value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
            except (TypeError, ValueError):
                return self.reduce_handle(value)

        def reduce_function(self, function: Any) -> Any:
            module_name = function.__globals__.get("__name__")
            is_user_code = self.is_user_module(module_name) or self.is_user_module(function.__module__)
            if not is_user_code and super().reducer_override(function) is NotImplemented:
                return NotImplemented
            module = sys.modules.get(str(module_name))
            if module_name == "__main__" or getattr(module, "__dict__", None) is not function.__globals__:
                return self._dynamic_function_reduce(function)
            names = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__")
            attributes = {name: getattr(function, name) for name in (*names, "__annotations__", "__dict__")}
            state = attributes, list(function.__closure__ or ())
            return make_function, (function.__code__, module), state, None, None, set_function_state

        def reduce_handle(self, value: Any) -> Any:
            name = value._name if isinstance(value, ctypes.CDLL) else getattr(value, "__name__", "")
            return str, (f"{type(value).__name__} {name}",)

    return SearchDigester, VariableDigester


def compute_digest_of_format_1(search: object) -> str:
    for _ in range(2):  # The first pickle adds `__slotnames__` to the classes.
        digester = get_digester_classes()[0]()
        digester.dump(search)
    return str(digester.digest.hexdigest())


class VariableCodecOfFormat1(VariableCodec):
    def describe_value(self, value: Any) -> VariableDescription:
        digester = get_digester_classes()[1](self)
        digester.dump(value)
        set_order_hash = hash(tuple(tuple(part) for part in digester.sets.values() if len(part) > 1))
        return VariableDescription(digester.digest.hexdigest()[:32], False, set(), set_order_hash)


def load_search_of_format_1(pickled_search: bytes) -> tuple[Any, set[int]]:
    unpickler = _pickling.SearchUnpickler(pickled_search)
    search, definitions = unpickler.load(), unpickler.load()
    for name, value in definitions.items():  # cloudpickle omits those of a class, and an inherited module.
        if (value.__module__, value.__qualname__) != name:
            value.__module__, value.__qualname__ = name
    _pickling.add_definitions(definitions)
    unpickler.add_search_objects()
    return search, unpickler.module_object_ids


@functools.lru_cache(1)
def name_instances(_object_count: int) -> dict[int, int]:
    """Those that a task referred to, by id. It had its own copy of each container."""
    instance_ids = [
        id(value)
        for value in initial_objects.objects.values()
        if type(value) is object or is_user_class(type(value)) or has_plain_identity(type(value))
    ]
    return {key: key for key in (*instance_ids, *_pickling.definition_names)}


def is_equivalent(own_value: Any, value: Any) -> bool:
    names = name_instances(len(initial_objects.objects))
    own_texts, texts = (Describer(names).describe_value(part, "").texts for part in (own_value, value))
    return own_texts == texts


def is_same_state(own_value: Any, own_state: Any, state: Any) -> bool:
    """A `cached_property` counts only if `state` has its value, and `own_value` computes another."""
    names = get_type_traits(type(own_value)).cached_names
    if names and type(own_state) is type(state) is tuple and len(own_state) == len(state) == 2:  # With slots.
        return is_same_state(own_value, own_state[0], state[0]) and is_equivalent(own_state[1], state[1])
    if not names or not all(part is None or type(part) is dict for part in (own_state, state)):
        return is_equivalent(own_state, state)
    own_variables, variables = (
        {name: value for name, value in (part or {}).items() if name not in names}
        for part in (own_state, state)
    )
    for name in sorted(names.intersection(state or ())):
        initial_objects.prepare_worker()
        try:
            own_variables[name], variables[name] = getattr(own_value, name), state[name]
        except Exception:  # The task has assigned that value.
            return False
    return is_equivalent(own_variables, variables)


def is_unchanged_copy(own_value: Any, value: Any) -> bool:
    copies = copy.copy(own_value), value
    if (names := get_type_traits(type(own_value)).cached_names) and hasattr(value, "__dict__"):
        if copies[0] is own_value or not is_same_state(own_value, vars(copies[0]), vars(value)):
            return False
        copies = copies[0], copy.copy(value)
        for part in copies:
            for name in names:
                part.__dict__.pop(name, None)
    return is_equivalent(*copies)


def select_object(reference: Reference, value: Any) -> Any:
    """Return the initial object if it has the state of `value`, and otherwise `value`."""
    own_value = initial_objects.find_object(reference)
    if type(own_value) is not type(value):
        return value
    if is_unchanged_copy(own_value, value):
        return own_value
    _native.record_copy(own_value)
    return value


def find_object(reference: Reference, kind: type) -> Any:
    own_value = initial_objects.find_object(reference)
    if type(own_value) is kind and reference not in copied_references.get():
        return own_value
    value: Any = object.__new__(kind)
    if type(own_value) is kind:
        equal_copies.add_copy(value, own_value)
        _native.record_copy(own_value)
    return value


def restore_state(value: Any, reference_and_state: list[Any]) -> None:
    """Give a copy its state. Only compare that of an initial object."""
    reference, state = reference_and_state
    if value is not initial_objects.find_object(reference):
        set_state(value, state, None if hasattr(type(value), "__setstate__") else set_fields)
    elif not is_same_state(value, value.__getstate__(), state):
        copied_references.get().add(reference)


def set_fields(value: Any, state: Any) -> None:
    variables, slots = state if isinstance(state, tuple) else (state, None)
    set_attributes(value, {**(variables or {}), **(slots or {})}.items())


class TaskUnpickler(pickle.Unpickler):
    def find_class(self, module_name: str, name: str) -> Any:
        return globals()[name] if module_name == "lifeline._tasks" else super().find_class(module_name, name)

    def persistent_load(self, ordered_set: Any) -> Any:
        return ordered_set


def load_task_of_format_1(encoding: bytes) -> Any:
    """An initial object has its reference and its state. One that holds a copy differs in the next pass."""
    references: set[Reference] = set()
    copied_references.set(references)
    while True:
        reference_count = len(references)
        task = TaskUnpickler(io.BytesIO(encoding)).load()
        if len(references) == reference_count:
            return task
