"""Pickles tasks and stored values, in which an initial object keeps its identity (journal/module-state.md).

Such an object travels as its reference and its state. The receiver uses its own object if that has this
state. Otherwise it uses a copy, since its own may be scratch space, and the state may be the task's.
"""

import contextlib
import contextvars
import copy
import functools
import io
import pickle
import weakref
from typing import Any

from ._pickling import definitions, get_pickler_class
from ._references import SCALAR_TYPES, Reference, initial_objects
from ._sets import BASE_SET_TYPES, SetProxies

# During load_task(): the objects whose state differs from that in the pickle.
copied_references = contextvars.ContextVar[set[Reference]]("copied_references")
originals: dict[int, Any] = {}  # By the id of a copy.
retained_copies: list[Any] = []  # Those without weak references, whose ids must stay unique.


def get_original(value: Any) -> Any:
    return originals.get(id(value), value)


def compare_originals(left: Any, right: Any) -> Any:
    return True if get_original(left) is get_original(right) else NotImplemented


def hash_original(value: Any) -> int:
    return object.__hash__(get_original(value))


def make_equal_copy(original: Any) -> Any:
    """Return an empty instance that equals `original`, so that it finds the same entries of a dict."""
    kind: Any = type(original)
    if kind.__hash__ is not hash_original:
        type.__setattr__(kind, "__eq__", compare_originals)
        type.__setattr__(kind, "__hash__", hash_original)
    value = object.__new__(kind)
    originals[id(value)] = original
    if kind.__weakrefoffset__ != 0:
        weakref.finalize(value, originals.pop, id(value))
    else:
        retained_copies.append(value)
    return value


def has_plain_identity(kind: Any) -> bool:
    """Whether an instance is equal only to itself, and the default pickle protocol restores it."""
    names = ("__eq__", "__hash__", "__new__", "__reduce__", "__reduce_ex__")
    return all(
        getattr(kind, name) in (getattr(object, name), compare_originals, hash_original) for name in names
    )


@functools.cache
def get_task_pickler_classes() -> tuple[Any, Any]:
    class TaskPickler(get_pickler_class()):  # type: ignore[misc]
        def __init__(self, file: Any) -> None:
            super().__init__(file, definitions)
            self.copied_ids: set[int] = set()

        def reducer_override(self, value: Any) -> Any:
            reference = initial_objects.references.get(id(get_original(value)))
            if reference is None or id(value) in self.copied_ids:  # The second is a cycle.
                return super().reducer_override(value)
            if has_plain_identity(type(value)):
                state = [reference, value.__getstate__()]
                return find_object, (reference, type(value)), state, None, None, restore_state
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


def load_task(encoding: bytes) -> Any:
    """An object that holds a copy differs too, which the next pass finds."""
    references: set[Reference] = set()
    copied_references.set(references)
    while True:
        reference_count = len(references)
        task = TaskUnpickler(io.BytesIO(encoding)).load()
        if len(references) == reference_count:
            return task


@functools.cache
def get_describer_classes() -> tuple[Any, Any]:
    """Their pickles have the identity of each initial object. Only those of the slower one are canonical."""

    class Describer(get_pickler_class()):  # type: ignore[misc]
        def reducer_override(self, value: Any) -> Any:
            if id(value) in initial_objects.references:
                return int, (id(value),)
            return super().reducer_override(value)

    class CanonicalDescriber(Describer):
        def __init__(self, *arguments: Any) -> None:
            super().__init__(*arguments)
            self.set_proxies = SetProxies()

        def persistent_id(self, value: Any) -> Any:
            is_text = type(value) is str  # Equal strings may or may not be one object.
            return value.encode(errors="surrogatepass") if is_text else self.set_proxies.find_proxy(value)

    return Describer, CanonicalDescriber


def describe_value(describer_class: Any, value: Any) -> bytes:
    file = io.BytesIO()
    describer_class(file, definitions).dump(value)
    return file.getvalue()


def is_equivalent(own_value: Any, value: Any) -> bool:
    own_kind, kind = (BASE_SET_TYPES.get(type(part), type(part)) for part in (own_value, value))
    if own_value is value or own_kind is not kind:
        return own_value is value
    if type(value) in SCALAR_TYPES:
        is_inexact = isinstance(value, float | complex)  # It has NaN and two zeros.
        return repr(own_value) == repr(value) if is_inexact else bool(own_value == value)
    if type(value) in (list, dict) and len(own_value) != len(value):
        return False
    with contextlib.suppress(Exception):  # It cannot be pickled, unlike `value`.
        return any(
            describe_value(describer, own_value) == describe_value(describer, value)
            for describer in get_describer_classes()
        )
    return False


def select_object(reference: Reference, value: Any) -> Any:
    """Return the initial object if it has the state of `value`, and otherwise `value`."""
    own_value = initial_objects.find_object(reference)
    return own_value if is_equivalent(copy.copy(own_value), value) else value


def find_object(reference: Reference, kind: type) -> Any:
    own_value = initial_objects.find_object(reference)
    if type(own_value) is not kind:
        return object.__new__(kind)
    return make_equal_copy(own_value) if reference in copied_references.get() else own_value


def list_state_fields(value: Any, state: Any) -> dict[str, Any]:
    if hasattr(type(value), "__setstate__"):
        return {"state": state}
    variables, slots = state if isinstance(state, tuple) else (state, None)
    return {**(variables or {}), **(slots or {})}


def restore_state(value: Any, reference_and_state: list[Any]) -> None:
    """Give a copy its state, as pickle does. Only compare that of an initial object."""
    reference, state = reference_and_state
    fields = list_state_fields(value, state)
    if value is initial_objects.find_object(reference):
        own_fields = list_state_fields(value, value.__getstate__())
        is_equal = fields.keys() == own_fields.keys()
        if not is_equal or not all(is_equivalent(own_fields[name], fields[name]) for name in fields):
            copied_references.get().add(reference)
    elif not hasattr(type(value), "__setstate__"):
        variables, slots = state if isinstance(state, tuple) else (state, None)
        getattr(value, "__dict__", {}).update(variables or {})
        for name, field in (slots or {}).items():
            object.__setattr__(value, name, field)
    elif state is not None:
        value.__setstate__(state)
