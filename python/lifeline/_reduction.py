"""Takes an object apart in the one way that pickles, copies and descriptions all use."""

import contextlib
import contextvars
import dataclasses
import enum
import functools
import gc
import importlib
import operator
import os
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import BuiltinFunctionType, FunctionType, GenericAlias, MemberDescriptorType, ModuleType, UnionType
from typing import Any

SCALAR_TYPES = (type(None), bool, int, float, complex, str, bytes)
SCALAR_TYPE_SET = frozenset(SCALAR_TYPES)
IMMUTABLE_BASES = (int, float, complex, str, bytes, tuple)
LRU_CACHE_TYPE = type(functools.cache(id))
HEAP_TYPE_FLAG, IMMUTABLE_TYPE_FLAG = 1 << 9, 1 << 8
INSTALLATION_DIRECTORIES = {"site-packages", "dist-packages"}
STANDARD_DIRECTORY = os.path.dirname(os.__file__) + "/"
REDUCTION_METHOD_NAMES = (
    *("__reduce_ex__", "__reduce__", "__getstate__", "__setstate__"),
    *("__getnewargs__", "__getnewargs_ex__"),
)
# A copy of these would leave a dataclass without `fields()`.
DATACLASS_SENTINEL_NAMES = {
    id(getattr(dataclasses, name)): name
    for name in ("MISSING", "_FIELD", "_FIELD_CLASSVAR", "_FIELD_INITVAR")
}
EXACT_PACKAGES = {*"builtins collections _collections functools types abc typing enum".split(), __package__}
DEEP_STACK_BYTES, DEEP_RECURSION_LIMIT = 512 << 20, 400_000

# The result of `__reduce__` with all six elements: the function and its arguments, the state, the elements,
# the entries, and the function that sets the state.
Reduction = tuple[Any, tuple[Any, ...], Any, Any, Any, Any]


@functools.cache
def import_cloudpickle() -> Any:
    """A node finds it by the `sys.path` that comes with the search."""
    return importlib.import_module("cloudpickle")


def get_namespace(owner: Any) -> dict[str, Any]:
    """An attribute lookup would load a lazy module."""
    namespace: dict[str, Any] = object.__getattribute__(owner, "__dict__")
    return namespace


def is_own_module(path: str) -> bool:
    return path.endswith(".py") and INSTALLATION_DIRECTORIES.isdisjoint(path.split("/"))


def is_standard_module(name: str, path: str) -> bool:
    """A file of the user, such as `wave.py`, may have the name of a standard module."""
    is_standard_name = name.partition(".")[0] in sys.stdlib_module_names
    return is_standard_name and (path.startswith(STANDARD_DIRECTORY) or not is_own_module(path))


def is_user_module(name: Any) -> bool:
    """A node has not imported the module of a definition that it got by value."""
    if not isinstance(name, str) or name.partition(".")[0] == __package__:
        return False
    if name == "__main__" or not isinstance(sys.modules.get(name), ModuleType):
        return True
    path = get_namespace(sys.modules[name]).get("__file__")
    return isinstance(path, str) and is_own_module(path) and not is_standard_module(name, path)


def is_python_class(kind: type) -> bool:
    return kind.__flags__ & (HEAP_TYPE_FLAG | IMMUTABLE_TYPE_FLAG) == HEAP_TYPE_FLAG


def is_importable(definition: Any) -> bool:
    """Whether a node finds that class or function by its name."""
    module_name = str(definition.__module__)
    if module_name == "__main__" or module_name not in sys.modules:
        return False
    prefixes = import_cloudpickle().list_registry_pickle_by_value()
    if any(f"{module_name}.".startswith(f"{prefix}.") for prefix in prefixes):
        return False
    with contextlib.suppress(AttributeError):
        owner: Any = sys.modules[module_name]
        return functools.reduce(getattr, definition.__qualname__.split("."), owner) is definition
    return False


def is_user_class(kind: type) -> bool:
    """A class from `make_dataclass` or from a call of `type` has the module that has created it."""
    is_generated = kind.__module__ in ("abc", "types") and not is_importable(kind)
    return is_python_class(kind) and (is_generated or is_user_module(kind.__module__))


def is_exact_array(value: Any) -> bool:
    return type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)


@dataclasses.dataclass(frozen=True)
class TypeTraits:
    base: Any  # The first class of the MRO that is not written in Python.
    slots: dict[str, Any]  # The descriptors, by name.
    cached_names: frozenset[str]  # Of each `functools.cached_property`.
    is_user_class: bool
    is_plain: bool  # An instance consists of its attributes, and its value as an immutable `base`.
    user_reducers: list[Any]  # The methods of the pickle protocol that the user has written.
    has_private_library_state: bool
    has_exact_reduction: bool  # A pickle restores its reduction exactly. That of a library may be normalized.


def list_reducers(owner: type) -> list[Any]:
    """Omit those that a frozen dataclass or a named tuple gets, which change nothing."""
    return [
        method
        for name in REDUCTION_METHOD_NAMES
        if (method := vars(owner).get(name)) is not None
        if getattr(method, "__module__", None) != "dataclasses"
        and "_fields" not in vars(owner)
        or is_user_module(getattr(method, "__globals__", {}).get("__name__"))
    ]


def list_slots(kind: type) -> dict[str, Any]:
    return {
        name: member
        for owner in reversed(kind.__mro__)
        if "__slots__" in vars(owner)
        for name, member in vars(owner).items()
        if type(member) is MemberDescriptorType and member.__objclass__ is owner
    }


def is_exact_class(kind: type) -> bool:
    is_array = (kind.__module__, kind.__name__) == ("numpy", "ndarray")
    return is_array or is_user_class(kind) or str(kind.__module__).partition(".")[0] in EXACT_PACKAGES


def is_type_hint(kind: type) -> bool:
    return kind.__module__ == "typing" or kind in (GenericAlias, UnionType)


def has_native_layout(kind: type) -> bool:
    """Whether a base that seems to be written in Python has native state, as that of `random.Random`."""
    owners = filter(is_python_class, kind.__mro__)
    return any(type(vars(owner).get("__new__")) is BuiltinFunctionType for owner in owners)


def compute_type_traits(kind: Any) -> TypeTraits:
    owners = [owner for owner in kind.__mro__ if is_python_class(owner)]
    base = next(owner for owner in kind.__mro__ if not is_python_class(owner))
    library_owners = [owner for owner in owners if not is_user_class(owner)]
    has_reducer = any(map(list_reducers, owners)) or kind in import_cloudpickle().CloudPickler.dispatch_table
    members = {name: member for owner in reversed(owners) for name, member in vars(owner).items()}
    return TypeTraits(
        base=base,
        slots=list_slots(kind),
        cached_names=frozenset(
            name for name, member in members.items() if issubclass(type(member), functools.cached_property)
        ),
        is_user_class=is_user_class(kind),
        is_plain=base in (object, *IMMUTABLE_BASES) and not has_reducer and not has_native_layout(kind),
        user_reducers=[method for owner in owners if is_user_class(owner) for method in list_reducers(owner)],
        has_private_library_state=any(
            list_reducers(owner) and owner.__module__.partition(".")[0] not in sys.stdlib_module_names
            for owner in library_owners
        ),
        has_exact_reduction=all(map(is_exact_class, kind.__mro__)) and not is_type_hint(kind),
    )


type_traits: dict[type, TypeTraits] = {}


def get_type_traits(kind: type) -> TypeTraits:
    """The class must have all its members."""
    return type_traits.get(kind) or type_traits.setdefault(kind, compute_type_traits(kind))


def list_attributes(value: Any) -> dict[str, Any]:
    """Return the slots that have a value, and `vars(value)`."""
    attributes = {}
    for name, slot in get_type_traits(type(value)).slots.items():
        with contextlib.suppress(AttributeError):
            attributes[name] = slot.__get__(value)
    try:
        return attributes | get_namespace(value)
    except AttributeError:
        return attributes


get_slots: Callable[[type], dict[str, Any]] = functools.cache(list_slots)  # A shell has them too.


def set_attributes(value: Any, attributes: Iterable[tuple[str, Any]]) -> None:
    """Call no method of the class, and give `vars(value)` the order of `attributes`."""
    slots = get_slots(type(value))
    for name, attribute in attributes:
        if name in slots:
            slots[name].__set__(value, attribute)
        else:
            namespace = get_namespace(value)
            namespace.pop(name, None)
            namespace[name] = attribute


def make_instance(kind: Any, base: Any, arguments: tuple[Any, ...], attributes: Any = ()) -> Any:
    instance = base.__new__(kind, *arguments)
    set_attributes(instance, attributes)
    return instance


def is_leaf_value(value: Any) -> bool:
    """Whether `value` cannot refer to an instance that holds it."""
    kind = type(value)
    if kind in (tuple, frozenset):
        return all(map(is_leaf_value, value))
    return kind in SCALAR_TYPE_SET or kind.__module__ == "numpy" or issubclass(kind, enum.Enum)


def reduce_plain_instance(value: Any, attributes: dict[str, Any]) -> Reduction:
    """A set in a cycle hashes an instance before it has its state, so the likely keys precede the others."""
    kind, items = type(value), tuple(attributes.items())
    base = get_type_traits(kind).base
    arguments = (kind, base, () if base is object else base.__getnewargs__(value))
    if kind.__hash__ in (None, object.__hash__):  # type: ignore[comparison-overlap]
        return make_instance, arguments, items or None, None, None, set_attributes
    leaves = tuple(item for item in items if is_leaf_value(item[1]))
    state = items if len(leaves) < len(items) else None
    return make_instance, (*arguments, leaves), state, None, None, set_attributes


def set_state(value: Any, state: Any, setter: Any) -> None:
    """As an unpickler does."""
    if state is None:
        return
    if setter is not None:
        setter(value, state)
    elif hasattr(value, "__setstate__"):
        value.__setstate__(state)
    else:
        variables, slots = state if isinstance(state, tuple) else (state, None)
        if variables:
            vars(value).update(variables)
        for name, attribute in (slots or {}).items():
            setattr(value, name, attribute)


def set_state_and_attributes(value: Any, state_and_attributes: tuple[Any, Any, Any]) -> None:
    state, setter, attributes = state_and_attributes
    set_state(value, state, setter)
    set_attributes(value, attributes)


def alias_namespace(value: Any, _state: Any) -> None:
    """For a dict whose items are its attributes."""
    object.__setattr__(value, "__dict__", value)


def make_cached_function(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def reduce_cached_function(function: Any) -> tuple[Any, tuple[Any, ...]]:
    return make_cached_function, (function.__wrapped__, function.cache_parameters())


def get_module_member(module_name: str, name: str) -> Any:
    return getattr(importlib.import_module(module_name), name)


def make_exception(kind: Any, arguments: tuple[Any, ...], slots: Iterable[tuple[str, Any]] = ()) -> Any:
    base = get_type_traits(kind).base
    exception = base.__new__(kind, *arguments)
    base.__init__(exception, *arguments)
    set_attributes(exception, slots)
    return exception


def has_unsuitable_constructor(kind: Any) -> bool:
    """The reduction of a built-in exception passes `args` to an `__init__` that may have other parameters."""
    return (
        issubclass(kind, BaseException)
        and isinstance(kind.__init__, FunctionType)
        and not any(isinstance(method, FunctionType) for method in (kind.__reduce__, kind.__reduce_ex__))
    )


def call_reducer(value: Any, protocol: int) -> Any:
    kind = type(value)
    if kind is LRU_CACHE_TYPE and not is_importable(value):
        return reduce_cached_function(value)
    if kind is functools.cached_property:  # Before Python 3.12, it holds a lock.
        return kind, (value.func,), {"attrname": value.attrname}
    if issubclass(kind, functools.partialmethod):  # Since Python 3.14, its `__new__` needs the function.
        return make_instance, (kind, object, ()), vars(value)
    if kind is weakref.WeakKeyDictionary:  # The cache of `functools.singledispatch`.
        return kind, (), None, None, iter(list(value.items()))
    if issubclass(kind, enum.Enum) and kind._member_map_.get(value._name_) is value:  # Its value may change.
        return operator.getitem, (kind, value._name_)
    if id(value) in DATACLASS_SENTINEL_NAMES:
        return get_module_member, ("dataclasses", DATACLASS_SENTINEL_NAMES[id(value)])
    reducers = import_cloudpickle().CloudPickler.dispatch_table
    reducer = reducers.get(ModuleType if issubclass(kind, ModuleType) else kind)
    if not reducer and has_unsuitable_constructor(kind):
        _, arguments, *states = value.__reduce_ex__(protocol)
        slots = tuple(entry for entry in list_attributes(value).items() if entry[0] in list_slots(kind))
        return make_exception, (kind, arguments, slots), *states
    return reducer(value) if reducer else value.__reduce_ex__(protocol)


def reduce_object(value: Any, protocol: int, omitted_names: Iterable[str] = ()) -> Reduction | str:
    """Return a name for a global variable. `value` is no class, function or built-in container.

    A reduction that the user's class inherits from a library lacks the attributes, which this one adds.
    """
    traits = get_type_traits(type(value))
    attributes = list_attributes(value) if traits.is_user_class and not traits.user_reducers else {}
    for name in omitted_names:
        attributes.pop(name, None)
    if traits.is_user_class and traits.is_plain:
        return reduce_plain_instance(value, attributes)
    reduction = call_reducer(value, protocol)
    if isinstance(reduction, str):
        return reduction
    function, arguments, state, elements, entries, setter = (*reduction, None, None, None, None)[:6]
    if attributes and isinstance(value, dict) and getattr(value, "__dict__", None) is value:
        return function, arguments, (), elements, entries, alias_namespace
    if traits.has_private_library_state:
        attributes = {name: part for name, part in attributes.items() if not name.startswith("_")}
    if attributes and not issubclass(type(value), (enum.Enum, ModuleType)):
        state, setter = (state, setter, tuple(attributes.items())), set_state_and_attributes
    return function, arguments, state, elements, entries, setter


@contextlib.contextmanager
def suspend_collection() -> Iterator[None]:
    """The garbage collector would scan the growing tables of a large search again and again."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


def call_on_deep_stack(function: Callable[[], Any]) -> Any:
    outcome: list[Any] = [None, None]

    def record_outcome() -> None:
        try:
            outcome[0] = function()
        except BaseException as error:
            outcome[1] = error

    recursion_limit, stack_bytes = sys.getrecursionlimit(), threading.stack_size(DEEP_STACK_BYTES)
    sys.setrecursionlimit(DEEP_RECURSION_LIMIT)
    try:
        thread = threading.Thread(target=contextvars.copy_context().run, args=[record_outcome], daemon=True)
        thread.start()
        thread.join()
    finally:
        threading.stack_size(stack_bytes)
        sys.setrecursionlimit(recursion_limit)
    if outcome[1] is not None:
        raise outcome[1]
    return outcome[0]


def call_without_depth_limit(function: Callable[[], Any]) -> Any:
    """A pickler recurses along each chain of objects, such as the sites of a lattice or a state's parents."""
    with contextlib.suppress(RecursionError):
        return function()
    return call_on_deep_stack(function)
