"""The state inside the values of each `functools.cached_property`, which is no part of a task."""

import collections
from collections.abc import Iterable, Iterator
from typing import Any

from . import _native
from ._copying import Category, equal_copies, select_category
from ._reduction import SCALAR_TYPE_SET, get_namespace, get_type_traits, is_exact_array
from ._references import CachedProperty, initial_objects, list_parts
from ._restoration import capture_parts, restore_parts

MAX_CAPTURED_PART_COUNT = 1000  # Of one value.
MAX_CAPTURED_ARRAY_BYTES = 1 << 17

CachedState = list[tuple[Any, list[Any]]]  # Each object with its parts.


def list_own_objects(value: Any) -> Iterator[Any]:
    """Yield `value` and its parts, without the objects of the search and the parts of those of libraries."""
    pending, visited_ids = collections.deque([value]), set()
    while pending:
        part = pending.popleft()
        if id(part) in visited_ids or id(part) in initial_objects.references:
            continue
        visited_ids.add(id(part))
        if select_category(type(part)) is not Category.IMMUTABLE:
            yield part
            if get_type_traits(type(part)).has_exact_reduction:
                pending += (item for item in list_parts(part).values() if type(item) not in SCALAR_TYPE_SET)


def has_hidden_state(value: Any) -> bool:
    """Whether a change of `value` may escape its snapshot."""
    is_container = isinstance(value, list | dict | set | collections.deque | bytearray)
    is_reducible = select_category(type(value)) is Category.REDUCIBLE and not is_container
    return is_reducible or not get_type_traits(type(value)).has_exact_reduction


def needs_discarding(entry: CachedProperty) -> bool:
    """Whether its value may have changed, unless tasks know its instances."""
    if get_namespace(entry.owner).get(entry.name) is not entry.value:
        return False
    instance_ids = set(map(id, entry.instances))
    if not instance_ids.isdisjoint(map(id, equal_copies.originals.values())) or any(
        select_category(type(instance)) is Category.FROZEN_INSTANCE for instance in entry.instances
    ):
        return False
    is_changed = _native.list_changed_objects([entry.value])
    return bool(is_changed) or any(map(has_hidden_state, list_own_objects(entry.value)))


def select_discarded_keys(keys: Iterable[tuple[int, str]]) -> list[tuple[int, str]]:
    entries = initial_objects.cached_properties
    return [key for key in keys if key in entries and needs_discarding(entries[key])]


def discard_cached_values(keys: Iterable[tuple[int, str]]) -> None:
    """Make the next use compute each again."""
    for key in filter(initial_objects.cached_properties.__contains__, keys):
        owner, name, *_ = initial_objects.cached_properties[key]
        get_namespace(owner).pop(name, None)
        initial_objects.remove_cached_value(owner, name)


def list_cached_values() -> list[Any]:
    return [entry.value for entry in initial_objects.cached_properties.values()]


def capture_value(value: Any) -> CachedState:
    """Return nothing for a large value, or for one with a part whose state could not be restored too."""
    state: CachedState = []
    part_count = 0
    for part in list_own_objects(value):
        is_container = isinstance(part, list | dict | set | tuple | frozenset | collections.deque)
        part_count += 1 + (len(part) if is_container else 0)
        is_large_array = is_exact_array(part) and part.nbytes > MAX_CAPTURED_ARRAY_BYTES
        if part_count > MAX_CAPTURED_PART_COUNT or is_large_array or has_hidden_state(part):
            return []
        is_read_only = is_exact_array(part) and not part.flags.writeable
        if select_category(type(part)) > Category.FROZEN_INSTANCE and not is_read_only:
            state.append((part, capture_parts(part)))
    return state


def capture_values(values: Iterable[Any]) -> CachedState:
    return [entry for value in values for entry in capture_value(value)]


def restore_values(state: CachedState) -> None:
    for value, parts in state:
        restore_parts(value, parts)
