"""Pickles refer to an object that every process already has, since a copy would lose its identity.

A reference is a root, and the steps that lead from there to the object. The root is a variable of one of the
caller's own modules, or the search.
"""

import collections
import enum
import functools
import importlib
import types
from collections.abc import Callable, Container, Iterable
from typing import Any

SEARCH_ROOT = ("",)
MAX_STEP_COUNT = 64
NAMED_TYPES = (type, enum.Enum, types.ModuleType, types.FunctionType, types.BuiltinFunctionType)
SCALAR_TYPES = (type(None), bool, int, float, complex, str, bytes)
SEQUENCE_TYPES = (list, tuple, collections.deque)

# The names of the module, of the enclosing classes and of the variable.
Root = tuple[str, ...]
Step = int | str
Reference = tuple[Root, tuple[Step, ...]]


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
    """A set has none, since its order differs between processes."""
    parts: dict[Step, Any] = {}
    if issubclass(type(value), dict):
        parts.update(enumerate(part for entry in dict.items(value) for part in entry))
    elif issubclass(type(value), SEQUENCE_TYPES):
        parts.update(enumerate(value))
    if type(value) not in (dict, *SEQUENCE_TYPES):
        parts.update(list_fields(value).items())
    return parts


def index_objects(
    roots: Iterable[tuple[Root, Any]], user_modules: Container[str], excluded_ids: Container[int] = ()
) -> dict[int, tuple[Reference, Any]]:
    """Return the objects below `roots`, by id. The state of a library's object is its own affair."""
    objects: dict[int, tuple[Reference, Any]] = {}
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
) -> dict[int, Reference]:
    """Return the references to the objects that can change, or that are equal only to themselves."""
    objects = index_objects(variables.items(), user_modules, excluded_ids).items()
    return {
        key: reference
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


class Constants:
    """The objects of a node that are equal only to themselves, such as sentinels, and precede its tasks.

    A task may change its state in place, and that may be an object of the search. So a reference stands
    only for an object whose fields are immutable or constants, and have their initial values.
    """

    def __init__(self) -> None:
        self.own_module_names: set[str] = set()
        self.objects: dict[Reference, Any] = {}
        self.entries: dict[int, tuple[Reference, dict[str, Any]]] = {}  # By id, with the initial fields.

    def add_roots(
        self,
        roots: Iterable[tuple[Root, Any]],
        user_modules: Container[str],
        excluded_ids: Container[int] = (),
    ) -> None:
        for reference, value in index_objects(roots, user_modules, excluded_ids).values():
            kind: Any = type(value)
            is_plain = kind.__hash__ is object.__hash__ and kind.__new__ is object.__new__
            if kind is object or (is_plain and kind.__module__ in user_modules):
                self.objects[reference] = value
                self.entries.setdefault(id(value), (reference, list_fields(value)))

    def is_unchanged(self, value: Any) -> bool:
        pending_parts, visited_ids = [value], set()
        while pending_parts:
            part = pending_parts.pop()
            if type(part) in SCALAR_TYPES or issubclass(type(part), NAMED_TYPES) or id(part) in visited_ids:
                continue
            visited_ids.add(id(part))
            if type(part) in (tuple, frozenset):
                pending_parts += part
                continue
            if id(part) not in self.entries:
                return False
            fields, initial_fields = list_fields(part), self.entries[id(part)][1]
            if fields.keys() != initial_fields.keys():
                return False
            if any(field is not initial_fields[name] for name, field in fields.items()):
                return False
            pending_parts += fields.values()
        return True

    def find_reference(self, value: Any) -> Reference | None:
        return self.entries[id(value)][0] if id(value) in self.entries and self.is_unchanged(value) else None

    def restore_value(self, value: Any, copies: dict[int, Any]) -> Any:
        """Return `value`, or a copy of its initial state if a task of this process has changed it."""
        if self.is_unchanged(value):
            return value
        if type(value) in (tuple, frozenset):
            return type(value)(self.restore_value(element, copies) for element in value)
        if id(value) not in copies:
            copy = copies[id(value)] = object.__new__(type(value))
            for name, field in self.entries[id(value)][1].items():
                object.__setattr__(copy, name, self.restore_value(field, copies))
        return copies[id(value)]


constants = Constants()


def find_constant(reference: Reference) -> Any:
    if reference not in constants.objects and reference[0] != SEARCH_ROOT:
        importlib.import_module(reference[0][0])
        if reference not in constants.objects:  # In the caller, which reads an exception or a table.
            return make_resolver()(reference)
    return constants.restore_value(constants.objects[reference], {})
