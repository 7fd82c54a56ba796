"""Calls `make_worker` again for an instance, so that the search ends up as after the first call."""

from collections.abc import Callable
from typing import Any

from . import _native
from ._changes import MISSING, list_assigned_attributes, list_initial_attributes
from ._copying import Category, select_category
from ._description import Describer
from ._errors import InputError
from ._pickling import definition_names
from ._restoration import restore_object

# By the id of the search: the objects that its first call has changed, and their digest after that call.
first_changes: dict[int, tuple[list[Any], str]] = {}


def list_updated_parts(value: Any) -> list[Any]:
    """An attribute that was absent or None, such as a solver, is simply assigned again."""
    if select_category(type(value)) is not Category.INSTANCE:
        return [value]
    initial = list_initial_attributes(value)
    names = [name for name in sorted(list_assigned_attributes(value)) if initial.get(name) is not None]
    return [getattr(value, name, None) for name in names if initial[name] is not MISSING]


def compute_digest(values: list[Any]) -> str:
    describer = Describer(dict.fromkeys(definition_names))
    return describer.describe_value(list(map(list_updated_parts, values)), "").compute_digest()


def make_instance_worker(search: Any, make_worker: Callable[[], Any]) -> Any:
    """Restore nothing unless a call accumulates its changes, since it may skip what it has done before."""
    if id(search) not in first_changes:
        earlier_ids = set(map(id, _native.list_changed_objects([search])))
        worker = make_worker()
        values = [value for value in _native.list_changed_objects([search]) if id(value) not in earlier_ids]
        values = list(filter(list_updated_parts, values))
        first_changes[id(search)] = values, compute_digest(values)
        return worker
    values, digest = first_changes[id(search)]
    earlier_digest, worker = compute_digest(values), make_worker()
    if compute_digest(values) in (digest, earlier_digest):
        return worker
    del worker
    for value in reversed(values):
        restore_object(value)
    worker = make_worker()
    if not set(map(id, values)).issubset(map(id, _native.list_changed_objects(values))):
        raise InputError(
            "`make_worker` makes one change of the search only once, and accumulates another, so a worker "
            "cannot return to this instance. Make those changes in `__init__`"
        )
    return worker
