"""Calls `make_worker` again for an instance, on the state of the search that the first call has had."""

import contextlib
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

from . import _native
from ._cached_values import discard_cached_values, select_discarded_keys
from ._changes import MISSING, is_library_object, list_assigned_attributes, list_initial_attributes
from ._copying import Category, select_category
from ._description import Describer
from ._errors import InputError
from ._pickling import definition_names
from ._reachability import collect_mutable_ids, list_referents
from ._reduction import list_attributes
from ._references import initial_objects
from ._restoration import (
    capture_parts,
    has_only_constructor,
    replace_attributes,
    restore_object,
    restore_parts,
)
from ._user_code import get_user_code


class Change(NamedTuple):
    changed_object: Any
    name: str | None  # Of the attribute, if that object is a plain instance.


Key = tuple[int, str | None]  # The id of the object, and the name.
Changes = dict[Key, Change]
CachedKeys = list[tuple[int, str]]  # Of `initial_objects.cached_properties`.

first_calls: dict[int, tuple[Changes, CachedKeys]] = {}  # What each has changed, by the id of the search.


def list_changes(roots: Iterable[Any]) -> Changes:
    changes: Changes = {}
    for value in _native.list_changed_objects(list(roots)):
        if select_category(type(value)) in (Category.INSTANCE, Category.FROZEN_INSTANCE):
            for name in sorted(list_assigned_attributes(value)):
                changes[id(value), name] = Change(value, name)
        else:
            changes[id(value), None] = Change(value, None)
    return changes


def capture_state(change: Change) -> Any:
    value, name = change
    return capture_parts(value) if name is None else list_attributes(value).get(name, MISSING)


def restore_state(change: Change, state: Any) -> None:
    value, name = change
    if name is None:
        restore_parts(value, state)
    else:
        order = dict.fromkeys(list_initial_attributes(value), MISSING)
        replace_attributes(value, order | list_attributes(value) | {name: state})


def undo_changes(changes: Changes) -> None:
    for change in reversed(changes.values()):
        if change.name is None:
            restore_object(change.changed_object)
        else:
            restore_state(change, list_initial_attributes(change.changed_object).get(change.name, MISSING))
    for key in changes.keys() & list_changes(value for value, name in changes.values() if name is None):
        raise make_restoration_error(changes[key])


def make_restoration_error(change: Change) -> InputError:
    return InputError(
        f"`make_worker` changes a {type(change.changed_object).__name__} of the search, whose state cannot "
        "be restored, so a worker cannot return to this instance. Create that object in `make_worker`"
    )


def list_fixed_keys(changes: Changes) -> set[Key]:
    """Return those that cannot be undone, and the others in the same objects of libraries."""
    keys = {key for key, (value, name) in changes.items() if name is None and has_only_constructor(value)}
    holder_ids = {id(holder) for key in keys for holder in list_library_holders(changes[key].changed_object)}
    return keys | {
        key
        for key, (value, _) in (changes.items() if holder_ids else ())
        if not holder_ids.isdisjoint(map(id, list_library_holders(value)))
    }


def list_library_holders(value: Any) -> list[Any]:
    """Return the objects of libraries that are `value` or reach it."""
    holders, visited_ids = [value], {id(value)}
    for holder in holders:
        new_holders = [item for item in _native.list_holders(holder) if id(item) not in visited_ids]
        visited_ids.update(map(id, new_holders))
        holders += new_holders
    return list(filter(is_library_object, holders))


def compute_digest(change: Change) -> str:
    """The other objects of the search have their own changes."""
    describer = Describer(dict.fromkeys((*definition_names, *initial_objects.references)))
    return describer.describe_value(capture_state(change), "").compute_digest()


def repeat_call(make_worker: Callable[[], Any], changes: Changes, cached_keys: CachedKeys) -> Any:
    """A change must stay if the call skips it, as by a `functools.cache`, or if it cannot be undone."""

    def prepare_call(kept_keys: set[Key]) -> None:
        discard_cached_values(cached_keys)
        undo_changes({key: change for key, change in changes.items() if key not in kept_keys})
        for key in kept_keys - fixed_keys:
            restore_state(changes[key], states[key])

    def list_skipped_keys() -> set[Key]:
        return changes.keys() - list_changes(value for value, _ in changes.values()).keys()

    states = {key: capture_state(change) for key, change in changes.items()}
    kept_keys = fixed_keys = list_fixed_keys(changes)
    if not fixed_keys:
        prepare_call(set())
        with contextlib.suppress(Exception):  # It may need a skipped change, or the next call raises too.
            worker = make_worker()
            if not list_skipped_keys():
                return worker
            del worker
        kept_keys = list_skipped_keys()
    while True:
        prepare_call(kept_keys)
        digests = {key: compute_digest(changes[key]) for key in kept_keys}
        worker = make_worker()
        if list_skipped_keys() - kept_keys:
            raise InputError(
                "`make_worker` makes one change of the search only once, and accumulates another, so a "
                "worker cannot return to this instance. Make those changes in `__init__`"
            )
        repeated_keys = {key for key in kept_keys if compute_digest(changes[key]) != digests[key]}
        if not repeated_keys:
            return worker
        if repeated_keys & fixed_keys:
            raise make_restoration_error(changes[(repeated_keys & fixed_keys).pop()])
        del worker
        kept_keys = kept_keys - repeated_keys


def list_held_objects(change: Change) -> list[Any]:
    """Unlike a reduction, it omits weak references."""
    return list_referents(change.changed_object) if change.name is None else [capture_state(change)]


def has_surviving_reference(search: Any, changes: Changes, cached_keys: CachedKeys) -> bool:
    """Whether something that is not undone, such as a cache of a task, holds an object that would be."""
    entries = initial_objects.cached_properties
    values = [*map(list_held_objects, changes.values()), *(entries[key].value for key in cached_keys)]
    created_ids = collect_mutable_ids(values)
    search_type: Any = type(search)
    code = get_user_code(search_type)
    functions = code.collect_functions(dir(search_type))
    namespaces = [*(item.__globals__ for item in functions), *code.namespaces, *map(vars, code.classes)]
    other_changes = list_changes(
        value for value in initial_objects.objects.values() if id(value) in initial_objects.references
    )
    survivors = [
        *(entries[key].value for key in entries.keys() - cached_keys),
        *(list_held_objects(other_changes[key]) for key in other_changes.keys() - changes.keys()),
        *(value for namespace in namespaces for name, value in namespace.items() if name[:2] != "__"),
    ]
    return not created_ids.isdisjoint(collect_mutable_ids(survivors))


def is_lazy(change: Change) -> bool:
    """Whether it fills an attribute that was None or absent."""
    initial = list_initial_attributes(change.changed_object).get(change.name) if change.name else True
    return initial is None or initial is MISSING


def repeat_call_in_place(make_worker: Callable[[], Any], changes: Changes) -> Any:
    """Keep the objects that the first call has created, and undo only the changes that accumulate."""
    digests = {key: compute_digest(change) for key, change in changes.items() if not is_lazy(change)}
    worker = make_worker()
    if repeated_keys := [key for key, digest in digests.items() if compute_digest(changes[key]) != digest]:
        del worker
        undo_changes({key: changes[key] for key in repeated_keys})
        return make_worker()
    return worker


def make_instance_worker(search: Any, make_worker: Callable[[], Any]) -> Any:
    if id(search) in first_calls:
        changes, cached_keys = first_calls[id(search)]
        if not (cached_keys := select_discarded_keys(cached_keys)) and not changes:
            return make_worker()
        if has_surviving_reference(search, changes, cached_keys):
            return repeat_call_in_place(make_worker, changes)
        return repeat_call(make_worker, changes, cached_keys)
    earlier_keys, earlier_count = list_changes([search]).keys(), len(initial_objects.cached_properties)
    worker = make_worker()
    changes = {key: change for key, change in list_changes([search]).items() if key not in earlier_keys}
    first_calls[id(search)] = changes, list(initial_objects.cached_properties)[earlier_count:]
    return worker
