"""Pickles refer to an object that every process already has, since a copy would lose its identity.

A reference is a root, and the steps that lead from there to the object. The root is a variable of one of the
caller's own modules. An object of the search has SEARCH_ROOT, and its index in the memo of that pickle. One
in the value of a `cached_property` has instead the reference of the owner, the property's name, and its key.
"""

import collections
import enum
import functools
import importlib
import zlib
from collections.abc import Callable, Container, Iterable, Iterator
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from . import _native
from ._description import encode_flat_value, hash_array, is_flat
from ._reduction import (
    SCALAR_TYPES,
    is_exact_array,
    is_importable,
    is_user_class,
    list_attributes,
    list_slots,
)
from ._sets import BASE_SET_TYPES

SEARCH_ROOT = ("",)
MAX_STEP_COUNT = 2048
NAMED_TYPES = (type, enum.Enum, ModuleType, BuiltinFunctionType, CodeType)
SEQUENCE_TYPES = (list, tuple, collections.deque, set, frozenset)  # Sets have the order of the caller.

# The names of the module, of the enclosing classes and of the variable.
Root = tuple[str, ...]
Step = Any  # An index or a name, except in the reference of a cached object.
Reference = tuple[Root, tuple[Step, ...]]
ObjectIndex = dict[int, tuple[Reference, Any]]  # By id.


def list_fields(value: Any) -> dict[str, Any]:
    fields = {name: getattr(value, name, None) for name in list_slots(type(value))}
    fields.update(getattr(value, "__dict__", {}) if type(value).__dictoffset__ != 0 else {})
    return fields


def list_parts(value: Any) -> dict[Step, Any]:
    parts: dict[Step, Any] = {}
    if issubclass(type(value), dict):
        parts.update(enumerate(part for entry in dict.items(value) for part in entry))
    elif issubclass(type(value), SEQUENCE_TYPES):
        parts.update(enumerate(value))
    elif is_exact_array(value) and value.dtype.kind == "O":
        parts.update(enumerate(value.flat))
    if type(value) not in (dict, *SEQUENCE_TYPES, *BASE_SET_TYPES):
        parts.update(list_fields(value).items())
    return parts


def is_anonymous_class(value: Any) -> bool:
    """Whether `value` is a class of a module that its name does not find, as one from a factory."""
    is_module_class = issubclass(type(value), type) and value.__module__ != "__main__"
    return is_module_class and is_user_class(value) and not is_importable(value)


def is_named_object(value: Any) -> bool:
    """Whether a pickle keeps its identity without a reference. A function of the script is in the search."""
    if type(value) is FunctionType:
        return is_importable(value) or value.__globals__.get("__name__") == "__main__"
    return issubclass(type(value), SCALAR_TYPES + NAMED_TYPES) and not is_anonymous_class(value)


def index_objects(
    roots: Iterable[tuple[Root, Any]], user_modules: Container[str], excluded_ids: Container[int] = ()
) -> ObjectIndex:
    """Return the objects below `roots`, by id. The state of a library's object is its own affair."""
    objects: ObjectIndex = {}
    queue: collections.deque[tuple[Reference, Any]] = collections.deque(
        ((root, ()), value) for root, value in roots
    )
    while queue:
        (root, steps), value = entry = queue.popleft()
        kind = type(value)
        if id(value) in objects or id(value) in excluded_ids or is_named_object(value):
            continue
        objects[id(value)] = entry
        is_container = issubclass(kind, (dict, SimpleNamespace, *SEQUENCE_TYPES)) or is_exact_array(value)
        if len(steps) < MAX_STEP_COUNT and (is_container or kind.__module__ in user_modules):
            for step, part in list_parts(value).items():
                if type(part) not in SCALAR_TYPES:
                    queue.append(((root, (*steps, step)), part))
    return objects


def index_module_objects(
    variables: dict[Root, Any], user_modules: Container[str], excluded_ids: Container[int]
) -> ObjectIndex:
    """Return the objects that can change, or that are equal only to themselves."""
    objects = index_objects(variables.items(), user_modules, excluded_ids).items()
    return {
        key: (reference, value)
        for key, (reference, value) in objects
        if getattr(type(value), "__hash__") in (None, object.__hash__)
        or type(value).__module__ in user_modules
    }


def make_resolver() -> Callable[[Reference], Any]:
    """Return a function that finds an object of a module, and lists the parts of each container once."""
    listings: dict[int, tuple[dict[Step, Any], Any]] = {}  # By the id of the container.

    def resolve_reference(reference: Reference) -> Any:
        root, steps = reference
        value = vars(functools.reduce(getattr, root[1:-1], importlib.import_module(root[0])))[root[-1]]
        for step in steps:
            if id(value) not in listings:
                listings[id(value)] = list_parts(value), value
            value = listings[id(value)][0][step]
        return value

    return resolve_reference


def has_identity(value: Any) -> bool:
    """Whether a task can tell `value` from a copy, by a change or by the documented use of `is`."""
    kind = type(value)
    if kind in (tuple, frozenset, MethodType) or issubclass(kind, SCALAR_TYPES + NAMED_TYPES):
        return is_anonymous_class(value) if issubclass(kind, NAMED_TYPES) else is_user_class(kind)
    if kind is dict:
        return "__builtins__" not in value  # It would be the globals of a function.
    if kind is FunctionType:
        return not is_importable(value)
    return getattr(kind, "__hash__") in (None, object.__hash__) or is_user_class(kind)


def is_plain_data(value: Any) -> bool:
    if is_exact_array(value):
        return not value.dtype.hasobject
    return is_flat(value if type(value) is list else [value])


def compute_instance_keys(instances: list[Any]) -> Iterator[tuple[int, int]]:
    """Yield a hash of the plain data of each, and its index among those with that hash.

    Their order alone could come from a set, and so differ between the processes that compute them.
    """
    counts = collections.Counter[int]()
    for instance in instances:
        fields = [
            (name, hash_array(part) if is_exact_array(part) else part)
            for name, part in sorted(list_attributes(instance).items())
            if is_plain_data(part)
        ]
        counts[digest := zlib.crc32(encode_flat_value([type(instance).__name__, *fields]))] += 1
        yield digest, counts[digest]


class CachedProperty(NamedTuple):
    owner: Any
    name: str
    value: Any
    instances: list[Any]  # Those in `value` that are equal only to themselves.


class InitialObjects:
    """The objects that precede the tasks in each process. A task refers to them while they are unchanged."""

    def __init__(self) -> None:
        self.has_search = False
        self.objects: dict[Reference, Any] = {}
        self.references: dict[int, Reference] = {}  # By id.
        self.new_objects: list[Any] = []  # Those without a snapshot.
        # By id. Each process computes its own, so tasks get copies, which are equal to those.
        self.cached_references: dict[int, Reference] = {}
        # The filled ones of objects with a snapshot, by the id of the owner and the name.
        self.cached_properties: dict[tuple[int, str], CachedProperty] = {}
        self.prepare_worker: Callable[[], Any] = lambda: None  # A cached property may need `make_worker`.

    def add_objects(self, entries: Iterable[tuple[Reference, Any]]) -> None:
        for reference, value in entries:
            if has_identity(value):
                self.objects[reference] = value
                self.references.setdefault(id(value), reference)
                self.new_objects.append(value)
        if self.has_search:  # Until then, a module can hold instances of incomplete classes.
            new_objects, self.new_objects = self.new_objects, []
            _native.take_snapshots(new_objects)

    def add_search_objects(self, entries: Iterable[tuple[Reference, Any]]) -> None:
        self.has_search = True
        self.add_objects(entries)

    def add_cached_value(self, owner: Any, name: str, value: Any) -> None:
        instances = _native.add_cached_value(owner, name, value)
        if instances is not None:
            self.cached_properties[id(owner), name] = CachedProperty(owner, name, value, instances)
        if instances and (owner_reference := self.find_any_reference(owner)):
            for instance, key in zip(instances, compute_instance_keys(instances)):
                self.cached_references[id(instance)] = reference = SEARCH_ROOT, (owner_reference, name, *key)
                self.objects[reference] = instance

    def remove_cached_value(self, owner: Any, name: str) -> None:
        for instance in self.cached_properties.pop((id(owner), name)).instances:
            if reference := self.cached_references.pop(id(instance), None):
                del self.objects[reference]
        _native.remove_cached_value(owner, name)

    def find_any_reference(self, value: Any) -> Reference | None:
        return self.references.get(id(value)) or self.cached_references.get(id(value))

    def find_object(self, reference: Reference) -> Any:
        """Return None for an object of the search in the caller, which reads an exception or a table."""
        if reference not in self.objects and reference[0] != SEARCH_ROOT:
            importlib.import_module(reference[0][0])
            if reference not in self.objects:
                return make_resolver()(reference)
        elif reference not in self.objects and len(reference[1]) > 1 and self.has_search:
            self.prepare_worker()
            getattr(self.find_object(reference[1][0]), reference[1][1], None)
        return self.objects.get(reference)


initial_objects = InitialObjects()


@functools.cache
def observe_cached_properties() -> None:
    """Record each value when it is computed, since nothing could tell a later change from that state."""
    get_value = functools.cached_property.__get__

    def get_and_record_value(descriptor: Any, instance: Any, owner: Any = None) -> Any:
        value = get_value(descriptor, instance, owner)
        if instance is not None:
            initial_objects.add_cached_value(instance, descriptor.attrname, value)
        return value

    setattr(functools.cached_property, "__get__", get_and_record_value)
