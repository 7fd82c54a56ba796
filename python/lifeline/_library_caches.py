"""The attributes that mere reads fill in the objects of common libraries.

No general rule tells a cache from data (journal/python-repeated-root.md), so any other attribute is data.
"""

import contextlib
import sys
from typing import Any

from ._reduction import get_namespace, get_type_traits, is_exact_array

LATTICE_CACHE_NAMES = ("_inv_matrix", "_diags", "_lll_matrix_mappings", "_lll_inverse")
SPARSE_CACHE_NAMES = ("_has_canonical_format", "_has_sorted_indices")
MODULE_PREFIXES = ("networkx.classes.", "pymatgen.core.", "scipy.sparse.")


def list_cache_names(kind: type) -> frozenset[str]:
    """Those that is_cache() can accept. A subclass of the user has none."""
    module_name = str(kind.__module__)
    if not module_name.startswith(MODULE_PREFIXES) or get_type_traits(kind).is_user_class:
        return frozenset()
    if module_name.startswith("scipy."):
        return frozenset(SPARSE_CACHE_NAMES)
    class_names = {owner.__name__ for owner in kind.__mro__}
    return get_type_traits(kind).cached_names.union(
        LATTICE_CACHE_NAMES if "Lattice" in class_names else (),
        ["_coords"] if "PeriodicSite" in class_names else (),
    )


def is_same_value(left: Any, right: Any) -> bool:
    if type(left) is not type(right):
        return False
    if is_exact_array(left):
        return bool(sys.modules["numpy"].array_equal(left, right))
    is_view = str(type(left).__module__).startswith("networkx.classes.")  # It has no data of its own.
    return is_view or bool(left == right)


def is_cache(owner: Any, name: str) -> bool:
    """A caller can change a public value in place, so that must equal what a new read would compute."""
    kind, attributes = type(owner), get_namespace(owner)
    if name not in list_cache_names(kind) or name not in attributes:
        return False
    if name in LATTICE_CACHE_NAMES + SPARSE_CACHE_NAMES or attributes[name] is None:
        return True
    with contextlib.suppress(Exception):
        copy = object.__new__(kind)
        get_namespace(copy).update(attributes)
        if name == "_coords":
            copy._coords = None
            return is_same_value(attributes[name], copy.coords)
        return is_same_value(attributes[name], getattr(kind, name).func(copy))
    return False


def omit_caches(owner: Any, state: Any) -> Any:
    """`state` is that of the reduction of `owner`."""
    if type(state) is not dict or not list_cache_names(type(owner)):
        return state
    return {name: part for name, part in state.items() if not is_cache(owner, name)}
