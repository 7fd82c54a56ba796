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


def assign_variables(module: types.ModuleType, pickled_variables: bytes) -> None:
    """An unchanged value keeps its object, to which other objects of the module may refer."""
    own_variables = collect_variables(module)
    for (class_name, name), value in pickle.loads(pickled_variables).items():
        owner = getattr(module, class_name, None) if class_name else module
        key = class_name, name
        is_unchanged = key in own_variables and compute_digest(own_variables[key]) == compute_digest(value)
        if owner is not None and not is_unchanged:
            setattr(owner, name, value)
