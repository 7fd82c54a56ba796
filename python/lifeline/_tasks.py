"""Pickles tasks and stored values, in which an initial object keeps its identity (journal/module-state.md).

Such an object travels as its reference and its state, since tasks may have changed it in either process.
"""

import contextlib
import contextvars
import copy
import functools
import io
import pickle
import types
from typing import Any

from ._pickling import definitions, get_pickler_class
from ._references import SCALAR_TYPES, Reference, initial_objects
from ._sets import BASE_SET_TYPES, SetProxies

# While a stored value is loaded: the objects that it needs copies of, since their state differs.
copied_references = contextvars.ContextVar[set[Reference] | None]("copied_references", default=None)


def is_updatable(kind: Any) -> bool:
    """Whether an instance is equal only to itself, and the default pickle protocol restores it."""
    names = ("__hash__", "__new__", "__reduce__", "__reduce_ex__")
    return all(getattr(kind, name) is getattr(object, name) for name in names)


@functools.cache
def get_task_pickler_classes() -> tuple[Any, Any]:
    class TaskPickler(get_pickler_class()):  # type: ignore[misc]
        def __init__(self, file: Any) -> None:
            super().__init__(file, definitions)
            self.copied_ids: set[int] = set()

        def reducer_override(self, value: Any) -> Any:
            reference = initial_objects.references.get(id(value))
            if reference is None or id(value) in self.copied_ids:  # The second is a cycle.
                return super().reducer_override(value)
            if is_updatable(type(value)):
                state = [reference, value.__getstate__()]
                return find_object, (reference, type(value)), state, None, None, update_object
            self.copied_ids.add(id(value))
            value_copy = copy.copy(value)
            return NotImplemented if value_copy is value else (select_object, (reference, value_copy))

    class SetOrderPickler(TaskPickler):
        def __init__(self, file: Any) -> None:
            super().__init__(file)
            self.set_proxies = SetProxies()

        def persistent_id(self, value: Any) -> Any:
            return self.set_proxies.find_proxy(value)

    return TaskPickler, SetOrderPickler


def dump_task(task: object) -> bytes:
    """The hook for sets is called for each number too, so only a task with a set gets it."""
    for pickler_class in get_task_pickler_classes():
        file = io.BytesIO()
        pickler = pickler_class(file)
        pickler.dump(task)
        if not any(type(part) in BASE_SET_TYPES for _, part in pickler.memo.copy().values()):
            break
    return file.getvalue()


class TaskUnpickler(pickle.Unpickler):
    def persistent_load(self, ordered_set: Any) -> Any:
        return ordered_set


def load_task(encoding: bytes, is_stored_value: bool = False) -> Any:
    """A task gives its state to the initial objects. A value of a table must not change a running task."""
    references: set[Reference] = set()
    copied_references.set(references if is_stored_value else None)
    while True:
        reference_count = len(references)
        task = TaskUnpickler(io.BytesIO(encoding)).load()
        if len(references) == reference_count:
            return task


@functools.cache
def get_describer_class() -> Any:
    class Describer(get_pickler_class()):  # type: ignore[misc]
        def reducer_override(self, value: Any) -> Any:
            if id(value) in initial_objects.references:
                return int, (id(value),)
            return super().reducer_override(value)

    return Describer


def describe_value(value: Any) -> bytes:
    """Return a pickle that has the identity of each initial object in place of its state."""
    file = io.BytesIO()
    get_describer_class()(file, definitions).dump(value)
    return file.getvalue()


def is_equivalent(own_value: Any, value: Any) -> bool:
    if own_value is value or type(own_value) is not type(value):
        return own_value is value
    if type(value) in SCALAR_TYPES:
        is_inexact = isinstance(value, float | complex)  # It has NaN and two zeros.
        return repr(own_value) == repr(value) if is_inexact else bool(own_value == value)
    with contextlib.suppress(Exception):  # It cannot be pickled, unlike `value`.
        return describe_value(own_value) == describe_value(value)
    return False


def select_object(reference: Reference, value: Any) -> Any:
    """Return the initial object if it has the state of `value`, and otherwise `value`."""
    own_value = initial_objects.find_object(reference)
    return own_value if is_equivalent(copy.copy(own_value), value) else value


def find_object(reference: Reference, kind: type) -> Any:
    is_copied = reference in (copied_references.get() or ())
    own_value = None if is_copied else initial_objects.find_object(reference)
    return own_value if type(own_value) is kind else object.__new__(kind)


def list_state_fields(value: Any, state: Any) -> dict[str | None, Any]:
    """The name None stands for the whole argument of `__setstate__`."""
    if hasattr(type(value), "__setstate__"):
        return {} if state is None else {None: state}
    variables, slots = state if isinstance(state, tuple) else (state, None)
    return {**(variables or {}), **(slots or {})}


def update_object(value: Any, reference_and_state: list[Any]) -> None:
    """Keep each field that is equivalent, since other objects of this process may share it."""
    reference, state = reference_and_state
    is_initial = value is initial_objects.find_object(reference)
    fields = list_state_fields(value, state)
    own_fields = list_state_fields(value, value.__getstate__()) if is_initial else {}
    changed_names = [
        name
        for name in own_fields | fields
        if name not in fields or name not in own_fields or not is_equivalent(own_fields[name], fields[name])
    ]
    if changed_names and is_initial and (references := copied_references.get()) is not None:
        references.add(reference)
        return
    for name in changed_names:
        if name is None:
            value.__setstate__(state)
        elif name in fields:
            set_field(value, name, fields[name])
        elif name in getattr(value, "__dict__", ()):
            del vars(value)[name]
        else:
            object.__delattr__(value, name)


def set_field(value: Any, name: str, field: Any) -> None:
    """Like pickle, bypass a property of that name."""
    if isinstance(getattr(type(value), name, None), types.MemberDescriptorType):
        object.__setattr__(value, name, field)
    else:
        vars(value)[name] = field
