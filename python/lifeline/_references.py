"""Pickles refer to an object that every process already has, since a copy would lose its identity.

A reference is a root, and the steps that lead from there to the object. The root is a variable of one of the
caller's own modules. An object of the search has SEARCH_ROOT, and its index in the memo of that pickle.
"""

import collections
import enum
import functools
import importlib
import types
from collections.abc import Callable, Container, Iterable
from typing import Any

from ._sets import BASE_SET_TYPES

SEARCH_ROOT = ("",)
MAX_STEP_COUNT = 64
NAMED_TYPES = (type, enum.Enum, types.ModuleType, types.FunctionType, types.BuiltinFunctionType)
SCALAR_TYPES = (type(None), bool, int, float, complex, str, bytes)
SEQUENCE_TYPES = (list, tuple, collections.deque, set, frozenset)  # Sets have the order of the caller.

# The names of the module, of the enclosing classes and of the variable.
Root = tuple[str, ...]
Step = int | str
Reference = tuple[Root, tuple[Step, ...]]
ObjectIndex = dict[int, tuple[Reference, Any]]  # By id.


def list_fields(value: Any) -> dict[str, Any]:
    slots = [
        member
        for base in type(value).__mro__
        if "__slots__" in vars(base)
        for member in vars(base).values()
        if isinstance(member, types.MemberDescriptorType)
    ]
    fields = {slot.__name__: getattr(value, slot.__name__, None) for slot in slots}
    fields.update(vars(value) if type(value).__dictoffset__ != 0 else {})
    return fields


def list_parts(value: Any) -> dict[Step, Any]:
    parts: dict[Step, Any] = {}
    if issubclass(type(value), dict):
        parts.update(enumerate(part for entry in dict.items(value) for part in entry))
    elif issubclass(type(value), SEQUENCE_TYPES):
        parts.update(enumerate(value))
    if type(value) not in (dict, *SEQUENCE_TYPES, *BASE_SET_TYPES):
        parts.update(list_fields(value).items())
    return parts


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
        if issubclass(kind, SCALAR_TYPES + NAMED_TYPES) or id(value) in objects or id(value) in excluded_ids:
            continue
        objects[id(value)] = entry
        is_container = issubclass(kind, (dict, types.SimpleNamespace, *SEQUENCE_TYPES))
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

    @functools.cache
    def find_parts(root: Root, steps: tuple[Step, ...]) -> dict[Step, Any]:
        return list_parts(resolve_reference((root, steps)))

    def resolve_reference(reference: Reference) -> Any:
        root, steps = reference
        if steps:
            return find_parts(root, steps[:-1])[steps[-1]]
        return vars(functools.reduce(getattr, root[1:-1], importlib.import_module(root[0])))[root[-1]]

    return resolve_reference


class InitialObjects:
    """The objects that precede the tasks in each process, and whose identity a task may use.

    They are the instances of the user's classes, and those of a library that are equal only to themselves.
    """

    def __init__(self) -> None:
        self.user_module_names = {"__main__"}
        self.objects: dict[Reference, Any] = {}
        self.references: dict[int, Reference] = {}  # By id.

    def add_objects(self, entries: Iterable[tuple[Reference, Any]]) -> None:
        for reference, value in entries:
            if self.has_identity(type(value)):
                self.objects[reference] = value
                self.references.setdefault(id(value), reference)

    def has_identity(self, kind: Any) -> bool:
        if issubclass(kind, NAMED_TYPES):
            return False
        is_python_class = kind.__dictoffset__ != 0 or hasattr(kind, "__slots__")
        is_equal_only_to_itself = kind is object or (is_python_class and kind.__hash__ is object.__hash__)
        return is_equal_only_to_itself or kind.__module__ in self.user_module_names

    def find_object(self, reference: Reference) -> Any:
        """Return None for an object of the search in the caller, which reads an exception or a table."""
        if reference not in self.objects and reference[0] != SEARCH_ROOT:
            importlib.import_module(reference[0][0])
            if reference not in self.objects:
                return make_resolver()(reference)
        return self.objects.get(reference)


initial_objects = InitialObjects()
