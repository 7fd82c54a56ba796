"""Gives nodes the caller's values of the variables in its own modules, as after `parameters.SCALE = 7`."""

import pickle
import sys
import types
from collections.abc import Iterable
from typing import Any

from ._pickling import compute_digest
from ._values import is_numpy_instance

INSTALLATION_DIRECTORIES = {"site-packages", "dist-packages"}
MAX_DEPTH = 16
SCALAR_TYPES = (type(None), bool, int, float, complex, str, bytes)

# The value by the name of its class, or "" for the module, and by its own name.
Variables = dict[tuple[str, str], Any]

# By id: the objects that have the caller's contents. Another variable that shares one must not change it.
assigned_values: dict[int, Any] = {}


def is_plain_data(value: Any, depth: int = 0) -> bool:
    if type(value) in (tuple, list, set, frozenset, dict):
        elements = value.items() if type(value) is dict else value
        return depth < MAX_DEPTH and all(is_plain_data(element, depth + 1) for element in elements)
    is_numpy = is_numpy_instance(value, "ndarray") or is_numpy_instance(value, "generic")
    return type(value) in SCALAR_TYPES or (is_numpy and not value.dtype.hasobject)


def collect_variables(module: types.ModuleType) -> Variables:
    """A private variable is taken for state of the process, such as a flag that a library is initialized."""
    members = vars(module).copy()
    namespaces = {"": members} | {
        name: dict(vars(value))
        for name, value in members.items()
        if isinstance(value, type) and value.__module__ == module.__name__
    }
    return {
        (class_name, name): value
        for class_name, namespace in namespaces.items()
        for name, value in namespace.items()
        if not name.startswith("_") and is_plain_data(value)
    }


def collect_local_variables(module_paths: Iterable[tuple[str, str]]) -> dict[str, Variables]:
    """Cover the Python modules that are not installed."""
    return {
        name: collect_variables(sys.modules[name])
        for name, path in module_paths
        if path.endswith(".py") and INSTALLATION_DIRECTORIES.isdisjoint(path.split("/"))
    }


def update_value(own_value: Any, value: Any) -> Any:
    """Return `value`, or `own_value` with its contents, since a default argument may refer to that."""
    if type(own_value) is not type(value) or id(own_value) in assigned_values:
        return value
    if type(value) is dict:
        entries = {key: update_value(own_value.get(key), element) for key, element in value.items()}
        own_value.clear()
        own_value.update(entries)
    elif type(value) is set:
        own_value.clear()
        own_value.update(value)
    elif type(value) is list:
        own_value[:] = value
    elif (
        is_numpy_instance(value, "ndarray")
        and own_value.flags.writeable
        and (own_value.shape, own_value.dtype) == (value.shape, value.dtype)
    ):
        own_value[...] = value
    else:
        return value
    assigned_values[id(own_value)] = own_value
    return own_value


def assign_variables(module: types.ModuleType, pickled_variables: bytes) -> None:
    own_variables = collect_variables(module)
    variables = pickle.loads(pickled_variables)
    for key, own_value in own_variables.items():
        if key in variables and compute_digest(own_value) == compute_digest(variables[key]):
            assigned_values[id(own_value)] = own_value
            del variables[key]
    for (class_name, name), value in variables.items():
        owner = getattr(module, class_name, None) if class_name else module
        if owner is not None:
            setattr(owner, name, update_value(own_variables.get((class_name, name)), value))
