"""What native/task_copy.cpp needs to know about types, to copy a task as a pickle would."""

import dataclasses
import enum
import functools
import io
import sys
import weakref
from types import CellType, FunctionType, MethodType
from typing import Any

from ._reduction import (
    IMMUTABLE_BASES,
    Reduction,
    get_type_traits,
    is_importable,
    is_python_class,
    reduce_object,
    set_state,
)
from ._references import NAMED_TYPES, initial_objects
from ._sets import BASE_SET_TYPES
from ._shells import list_cell_contents, make_cell, make_function


class Category(enum.IntEnum):
    """`Category` in native/object_parts.hpp."""

    IMMUTABLE = 0
    TUPLE = 1
    FROZEN_SET = 2
    FROZEN_INSTANCE = 3
    LIST = 4
    DICT = 5
    SET = 6
    ARRAY = 7
    INSTANCE = 8
    REDUCIBLE = 9


BUILTIN_CATEGORIES: dict[type, Category] = {list: Category.LIST, dict: Category.DICT, tuple: Category.TUPLE}
BUILTIN_CATEGORIES |= {
    kind: Category.SET if base is set else Category.FROZEN_SET for kind, base in BASE_SET_TYPES.items()
}
SHARED_TYPES = (
    *NAMED_TYPES,
    property,
    staticmethod,
    classmethod,
    functools.cached_property,
    io.TextIOWrapper,
)
MIN_PRUNED_COPY_COUNT = 1024


def is_immutable_value_type(kind: Any) -> bool:
    """A library's class with a hash by value and no `__dict__`, such as Fraction or a NumPy scalar."""
    has_value_hash = kind.__hash__ not in (None, object.__hash__)
    is_view = kind in (MethodType, memoryview) or (
        kind.__module__ == "numpy" and kind.__name__ in ("void", "record")
    )
    return has_value_hash and kind.__dictoffset__ == 0 and not is_view


def is_declared_shared(kind: Any) -> bool:
    """Whether its `__deepcopy__` only returns `self`."""
    method = getattr(kind, "__deepcopy__", None)
    return (
        isinstance(method, FunctionType)
        and method.__code__.co_code == (lambda self, memo: self).__code__.co_code
    )


def select_category(kind: Any) -> Category:
    if kind in BUILTIN_CATEGORIES:
        return BUILTIN_CATEGORIES[kind]
    if kind is getattr(sys.modules.get("numpy"), "ndarray", None):
        return Category.ARRAY
    if issubclass(kind, SHARED_TYPES) or kind.__module__ == f"{__package__}._objects":  # Those are names.
        return Category.IMMUTABLE
    if is_declared_shared(kind):
        return Category.IMMUTABLE
    traits = get_type_traits(kind)
    if traits.is_plain and traits.base is tuple:
        return Category.TUPLE
    if traits.is_plain and traits.base in IMMUTABLE_BASES and kind.__dictoffset__ == 0:
        return Category.IMMUTABLE
    if not traits.is_user_class and is_immutable_value_type(kind):
        return Category.IMMUTABLE
    if traits.is_plain and traits.base is object and (traits.is_user_class or kind.__new__ is object.__new__):
        is_frozen = "__dataclass_params__" in vars(kind) and kind.__dataclass_params__.frozen
        return Category.FROZEN_INSTANCE if is_frozen and dataclasses.is_dataclass(kind) else Category.INSTANCE
    return Category.REDUCIBLE


def classify_type(kind: Any) -> tuple[int, list[Any], bool, bool, bool]:
    """Return the fields of `Layout` in native/object_parts.hpp."""
    category = select_category(kind)
    if category not in (Category.FROZEN_INSTANCE, Category.INSTANCE, Category.REDUCIBLE):
        return category, [], False, True, False
    traits = get_type_traits(kind)
    flags = has_plain_identity(kind), traits.has_exact_reduction, bool(traits.cached_names)
    return category, list(traits.slots.values()), *flags


def copy_function(function: Any, cells: Any) -> Any:
    names = function.__module__, function.__name__, function.__qualname__, function.__doc__
    return make_function(function.__code__, function.__globals__, cells, *names)


def assign_attributes(value: Any, attributes: dict[str, Any]) -> None:
    for name, attribute in attributes.items():
        setattr(value, name, attribute)


def reduce_for_copy(value: Any) -> Reduction | tuple[()]:
    """Return nothing if every copy of a task shares `value`. Its elements and entries are lists or None."""
    if type(value) is CellType:
        return make_cell, (), list_cell_contents(value), None, None, assign_attributes
    if type(value) is FunctionType:
        if id(value) in initial_objects.references or is_importable(value):
            return ()
        state = {name: getattr(value, name) for name in ("__defaults__", "__kwdefaults__", "__dict__")}
        return (
            functools.partial(copy_function, value),
            (value.__closure__,),
            state,
            None,
            None,
            assign_attributes,
        )
    reduction = reduce_object(value, 4)
    if isinstance(reduction, str):
        return ()
    function, arguments, state, elements, entries, setter = reduction
    elements, entries = (None if parts is None else list(parts) for parts in (elements, entries))
    return function, arguments, state, elements, entries, setter


def fill_copy(value: Any, state: Any, elements: Any, entries: Any, setter: Any) -> None:
    for element in elements or ():
        value.append(element)
    for key, entry in entries or ():
        value[key] = entry
    set_state(value, state, setter)


class EqualCopies:
    """A copy of an initial object equals that object, so that it finds the same entries of a dict."""

    def __init__(self) -> None:
        self.originals: dict[int, Any] = {}  # By the id of a copy.
        self.retained_copies: list[Any] = []  # Those without weak references, whose ids must stay unique.
        self.max_retained_count = MIN_PRUNED_COPY_COUNT

    def add_copy(self, value: Any, original: Any) -> None:
        kind: Any = type(value)
        if kind.__hash__ is not hash_original:
            type.__setattr__(kind, "__eq__", compare_originals)
            type.__setattr__(kind, "__hash__", hash_original)
        self.originals[id(value)] = original
        if kind.__weakrefoffset__ != 0:
            weakref.finalize(value, self.originals.pop, id(value)).atexit = False
            return
        if len(self.retained_copies) >= self.max_retained_count:
            self.release_unused_copies()
        self.retained_copies.append(value)

    def release_unused_copies(self) -> None:
        copies = [object(), *self.retained_copies]
        self.retained_copies = []
        unused_count, *reference_counts = map(sys.getrefcount, copies)
        for value, reference_count in zip(copies[1:], reference_counts):
            if reference_count > unused_count:
                self.retained_copies.append(value)
            else:
                del self.originals[id(value)]
        self.max_retained_count = max(MIN_PRUNED_COPY_COUNT, 2 * len(self.retained_copies))


equal_copies = EqualCopies()


def get_original(value: Any) -> Any:
    return equal_copies.originals.get(id(value), value)


def compare_originals(left: Any, right: Any) -> Any:
    return True if get_original(left) is get_original(right) else NotImplemented


def hash_original(value: Any) -> int:
    return object.__hash__(get_original(value))


def has_plain_identity(kind: Any) -> bool:
    """Whether an instance is equal only to itself, and the class accepts other methods."""
    is_plain = kind.__eq__ in (object.__eq__, compare_originals) and kind.__hash__ in (
        object.__hash__,
        hash_original,
    )
    return is_plain and is_python_class(kind)


def register_copy(value: Any, source: Any) -> None:
    """A reduction may return another type, or the object itself."""
    original = get_original(source)
    is_copy = type(value) is type(original) and value is not original
    if is_copy and initial_objects.find_any_reference(original):
        equal_copies.add_copy(value, original)
