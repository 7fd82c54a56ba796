"""Undoes what tasks have done to the objects of the search that they held, as a root holds `self.start`.

Another instance may share such an object, and a repeated `make_root` reads it again.
"""

import array
import collections
from collections.abc import Iterable, Iterator
from typing import Any

from . import _native
from ._changes import MISSING, list_initial_attributes
from ._copying import Category, fill_copy, reduce_for_copy, select_category
from ._reduction import get_type_traits, has_native_layout, list_attributes, set_attributes
from ._values import is_numpy_instance
from ._workers import discard_workers

CONTAINER_TYPES = (dict, set, list, collections.deque, bytearray, array.array)


def replace_attributes(instance: Any, attributes: dict[str, Any]) -> None:
    """Keep the values of its cached properties."""
    attributes = {name: value for name, value in attributes.items() if value is not MISSING}
    cached_names = get_type_traits(type(instance)).cached_names
    for name in list_attributes(instance).keys() - attributes.keys() - cached_names:
        object.__delattr__(instance, name)
    set_attributes(instance, attributes.items())


def replace_elements(container: Any, elements: Iterable[Any]) -> None:
    """Those of a dict are pairs. It calls no method of a subclass."""
    base = get_type_traits(type(container)).base
    base.__delitem__(container, slice(None)) if base is array.array else base.clear(container)
    (base.update if isinstance(container, dict | set) else base.extend)(container, elements)


def restore_reduction(value: Any, function: Any, arguments: Any, *contents: Any) -> None:
    initial, base = function(*arguments), get_type_traits(type(value)).base
    fill_copy(initial, *contents)
    if is_numpy_instance(value, "ndarray"):  # Its `__setstate__` would free the memory of its views.
        value[...] = initial
    elif isinstance(value, CONTAINER_TYPES):
        replace_elements(value, base.items(initial) if isinstance(value, dict) else base.__iter__(initial))
    elif base is not object or has_native_layout(type(value)):
        fill_copy(value, *contents)
    replace_attributes(value, list_attributes(initial))


def has_only_constructor(value: Any) -> bool:
    """Whether its reduction passes native state only as arguments. An iterator may be exhausted instead."""
    kind = type(value)
    if select_category(kind) is not Category.REDUCIBLE or isinstance(value, (*CONTAINER_TYPES, Iterator)):
        return False
    is_native = get_type_traits(kind).base is not object or has_native_layout(kind)
    return is_native and all(part is None for part in _native.list_initial_parts(value, None)[2:])


def capture_parts(value: Any) -> list[Any]:
    """Return its present state for restore_parts(), without that of the objects that it holds."""
    category = select_category(type(value))
    if category in (Category.LIST, Category.SET, Category.DICT):
        return [part for entry in value.items() for part in entry] if type(value) is dict else list(value)
    if category in (Category.INSTANCE, Category.FROZEN_INSTANCE):
        return [list_attributes(value)]
    if category is not Category.ARRAY:
        return list(reduce_for_copy(value))
    copy = value.copy()
    copy.flags.writeable = value.flags.writeable
    return [copy]


def restore_object(value: Any) -> None:
    """Its parts have their own snapshots."""
    if select_category(type(value)) in (Category.INSTANCE, Category.FROZEN_INSTANCE):
        restore_parts(value, [list_initial_attributes(value)])
    else:
        restore_parts(value, _native.list_initial_parts(value, MISSING))


def restore_parts(value: Any, parts: list[Any]) -> None:
    category = select_category(type(value))
    if category in (Category.LIST, Category.SET, Category.DICT):
        replace_elements(value, zip(parts[::2], parts[1::2]) if category is Category.DICT else parts)
    elif category in (Category.INSTANCE, Category.FROZEN_INSTANCE):
        replace_attributes(value, parts[0])
    elif len(parts) == 1:  # An array of numbers.
        value.shape = parts[0].shape
        if not value.flags.writeable:
            value.flags.writeable = True
        value[...] = parts[0]
        if not parts[0].flags.writeable:
            value.flags.writeable = False
    else:
        restore_reduction(value, *parts)


def restore_held_objects() -> None:
    """`make_worker` must run again, since it may have made some of the changes."""
    if changed_objects := _native.list_changed_objects(_native.take_held_objects()):
        for value in reversed(changed_objects):
            restore_object(value)
        discard_workers()
