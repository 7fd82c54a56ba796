"""Undoes what tasks have done to the objects of the search that they held, as a root holds `self.start`.

Another instance may share such an object, and a repeated `make_root` reads it again.
"""

import collections
from typing import Any

from . import _native
from ._changes import MISSING, list_assigned_attributes, list_initial_attributes
from ._copying import Category, fill_copy, select_category
from ._reduction import set_attributes
from ._values import is_numpy_instance
from ._workers import discard_workers


def restore_attributes(instance: Any) -> None:
    initial = list_initial_attributes(instance)
    for name in list_assigned_attributes(instance):
        if initial.get(name, MISSING) is MISSING:
            object.__delattr__(instance, name)
    set_attributes(instance, (entry for entry in initial.items() if entry[1] is not MISSING))


def replace_elements(container: Any, source: Any) -> None:
    container.clear()
    (container.update if isinstance(container, dict | set) else container.extend)(source)


def make_reduced_object(function: Any, arguments: Any, *contents: Any) -> Any:
    value = function(*arguments)
    fill_copy(value, *contents)
    return value


def restore_object(value: Any) -> None:
    """Its parts have their own snapshots."""
    parts, category = _native.list_initial_parts(value, MISSING), select_category(type(value))
    if category in (Category.LIST, Category.SET, Category.DICT):
        replace_elements(value, zip(parts[::2], parts[1::2]) if category is Category.DICT else parts)
    elif category in (Category.INSTANCE, Category.FROZEN_INSTANCE):
        restore_attributes(value)
    elif is_numpy_instance(value, "ndarray"):  # Its `__setstate__` would free the memory of its views.
        initial = parts[0] if len(parts) == 1 else make_reduced_object(*parts)
        value.shape = initial.shape
        value[...] = initial
    else:
        function, arguments, state, elements, entries, setter = parts
        if isinstance(value, dict | set | list | collections.deque | bytearray):
            replace_elements(value, function(*arguments))
        fill_copy(value, state, elements, entries, setter)


def restore_held_objects() -> None:
    """`make_worker` must run again, since it may have made some of the changes."""
    if changed_objects := _native.list_changed_objects(_native.take_held_objects()):
        for value in reversed(changed_objects):
            restore_object(value)
        discard_workers()
