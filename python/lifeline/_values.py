"""The reducers of results, and the values that the extension module does not convert by itself."""

import collections
import dataclasses
import enum
import numbers
import operator
import sys
from typing import Any

from ._comparability import has_known_equality, has_known_order
from ._job_definitions import find_job_definition, get_job_class_name, is_job_of_format_1
from ._pickling import find_definition
from ._reduction import get_type_traits, list_attributes, set_attributes
from ._references import initial_objects

# `Form` in native/conversion.hpp, and `Compound::Kind` in native/value.hpp.
EXACT_FORM = 0
ORDERED_FORM = 1
KEY_FORM = 2
JSON_FORM = 3
RESULT_KEY_FORM = 4
SET_KIND = 2
DICT_KIND = 3
MAX_ATTRIBUTE_DEPTH = 8


class Minimum:
    """In a result: the least of all added items. A tuple holds a value with its witness."""

    def __init__(self, item: Any) -> None:
        self.reduction = ("minimum", item)


class Maximum:
    """In a result: the greatest of all added items."""

    def __init__(self, item: Any) -> None:
        self.reduction = ("maximum", item)


class TopK:
    """In a result: the sorted list of the `count` greatest, or least, of all added items, with duplicates."""

    def __init__(self, count: int, item: Any, *, least: bool = False) -> None:
        if operator.index(count) < 1:
            raise ValueError(f"the count of a TopK must be at least 1, got {count}")
        self.reduction = ("top", item, operator.index(count), bool(least))


def is_numpy_instance(value: Any, type_name: str) -> bool:
    return "numpy" in sys.modules and isinstance(value, getattr(sys.modules["numpy"], type_name))


def reduce_addend(addend: Any) -> tuple[Any, ...]:
    """Return the name of a reducer and its arguments, or "other" and a built-in replacement."""
    if isinstance(addend, (Minimum, Maximum, TopK)):
        return addend.reduction
    if is_numpy_instance(addend, "generic") and addend.dtype.kind in "biuf":
        return "other", float(addend) if addend.dtype.kind == "f" else int(addend)
    if is_plain_array(addend) and addend.dtype.kind in "biuf":
        if addend.ndim == 0:
            return "other", addend[()]
        if addend.dtype.kind == "u" and addend.size > 0 and int(addend.max()) >= 2**63:
            raise OverflowError(f"an array is summed as int64, which cannot hold {addend.max()}")
        dtype = "float64" if addend.dtype.kind == "f" else "int64"
        return dtype, addend.astype(dtype, "C", copy=False)
    raise TypeError(
        f"cannot add a {type(addend).__name__} to a result; add a real number, an array of those, "
        "a set, a lifeline.Minimum, Maximum or TopK, or a dict, list or tuple of all these"
    )


def is_plain_array(value: Any) -> bool:
    """The elements of a masked array do not describe it."""
    return is_numpy_instance(value, "ndarray") and not hasattr(value, "mask")


def has_builtin_elements(array: Any) -> bool:
    """No Python number holds a `longdouble`."""
    return array.dtype.kind in "biufcSU" and array.dtype.char not in "gG"


def reduce_value(value: Any, form: int) -> tuple[Any, ...]:
    """Return a tag of restore_object() and its arguments, or None and a built-in replacement.

    Only the tag and the first argument are compared. A "subclass" is compared as its first argument.
    """
    if is_numpy_instance(value, "generic"):
        if not has_builtin_elements(value):
            raise make_type_error(value)
        return None, value.item()
    reduction = reduce_instance(value, form)
    verify_comparisons(type(value), form)
    return reduction


def reduce_instance(value: Any, form: int) -> tuple[Any, ...]:
    if is_plain_array(value) and has_builtin_elements(value):
        if form == JSON_FORM:
            return None, value.tolist()
        return "ndarray", [value.ravel().tolist(), list(value.shape)], value.dtype.str
    if isinstance(value, enum.Enum) and not isinstance(value, (int, float, str, bytes)):
        if form == JSON_FORM:
            return None, value.name
        return "enum", [*get_job_class_name(type(value)), value.value]
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return reduce_dataclass(value, form)
    if isinstance(value, (complex, numbers.Rational)) and not isinstance(value, int):
        return reduce_number(value, form)
    if isinstance(value, collections.OrderedDict) and form != JSON_FORM:
        return "ordered_dict", list(map(list, value.items()))
    # Keys are compared by their encodings, and those that a job of format 1 has saved include the zeros.
    if isinstance(value, collections.Counter) and form in (KEY_FORM, RESULT_KEY_FORM):
        return None, {key: count for key, count in value.items() if count != 0 or is_job_of_format_1()}
    for base, convert in BASE_CONVERTERS.items():
        if isinstance(value, base):
            is_restorable = isinstance(value, enum.Enum) or hasattr(value, "_make")
            if is_restorable and form not in (KEY_FORM, JSON_FORM):
                return "subclass", convert(value), *get_job_class_name(type(value))
            return None, convert(value)
    raise make_type_error(value)


def make_type_error(value: Any) -> TypeError:
    return TypeError(
        f"a key or a result cannot contain a {type(value).__name__}; convert it to numbers, strings, "
        "bytes, arrays, enums, built-in containers or dataclasses"
    )


def verify_comparisons(kind: Any, form: int) -> None:
    """Nodes compare values by their contents, without an interpreter."""
    if form == ORDERED_FORM and not has_known_order(kind):
        raise TypeError(f"nodes cannot call `__lt__` or `__gt__` of a {kind.__name__}; use a tuple instead")
    if form in (KEY_FORM, RESULT_KEY_FORM):
        if issubclass(kind, collections.OrderedDict):
            raise TypeError(
                "a key cannot contain an OrderedDict, whose equality is not transitive; use its items"
            )
        if not has_known_equality(kind):
            raise TypeError(
                f"a key cannot contain a {kind.__name__}, which is compared by its own `__eq__` or by "
                "identity; use a canonical key, such as a tuple that is equal for equal objects"
            )


def reduce_dataclass(instance: Any, form: int) -> tuple[Any, ...]:
    fields = dataclasses.fields(instance)
    if form == JSON_FORM:
        return None, {field.name: getattr(instance, field.name) for field in fields}
    compared_values = [getattr(instance, field.name) for field in fields if field.compare]
    other_values = [getattr(instance, field.name) for field in fields if not field.compare]
    reduction = "dataclass", [*get_job_class_name(type(instance)), *compared_values], other_values
    attributes = {} if form in (KEY_FORM, RESULT_KEY_FORM) else select_extra_attributes(instance, fields)
    return (*reduction, attributes) if attributes else reduction


def is_plain_data(value: Any, depth: int = MAX_ATTRIBUTE_DEPTH) -> bool:
    """Whether every form accepts `value`."""
    if type(value) in (tuple, list, set, frozenset, dict):
        parts = value.items() if type(value) is dict else value
        return depth > 0 and all(is_plain_data(part, depth - 1) for part in parts)
    if is_plain_array(value) or is_numpy_instance(value, "generic"):
        return has_builtin_elements(value) and bool((value == value).all())
    return type(value) in (type(None), bool, int, float, complex, str, bytes) and bool(value == value)


def select_extra_attributes(instance: Any, fields: tuple[dataclasses.Field[Any], ...]) -> dict[str, Any]:
    """Return those that are no fields. A parent or data of the search is omitted."""
    kind, attributes = type(instance), list_attributes(instance)
    names = attributes.keys() - {field.name for field in fields} - get_type_traits(kind).cached_names
    names = {name for name in names if "hash" not in name.lower()}  # A cached hash fits only its process.
    selected = {
        name: attributes[name]
        for name in names
        if id(attributes[name]) not in initial_objects.references or getattr(kind, name, None) is not None
        if is_plain_data(attributes[name])
    }
    for name in sorted(names - selected.keys()):
        default = None if name in get_type_traits(kind).slots else getattr(kind, name, None)
        if default is not None and default is not attributes[name]:
            raise TypeError(
                f"a result cannot contain `{kind.__name__}.{name}`, and would have the value of the class "
                "instead; make it a field, or a number, a string, an array or a built-in container of those"
            )
    return selected


def reduce_number(number: Any, form: int) -> tuple[Any, ...]:
    if isinstance(number, complex):
        is_real = form not in (EXACT_FORM, JSON_FORM) and number.imag == 0
        return (None, number.real) if is_real else ("complex", [number.real, number.imag])
    if isinstance(number, numbers.Integral) or (number.denominator == 1 and form == KEY_FORM):
        return None, int(number.numerator)
    if form in (ORDERED_FORM, RESULT_KEY_FORM):
        raise TypeError(f"nodes cannot call `__lt__` of a {type(number).__name__}; use a tuple or a float")
    if form == KEY_FORM and abs(number) < 2**53 and float(number) == number:
        return None, float(number)
    return "fraction", [int(number.numerator), int(number.denominator)]


def freeze_key(key: Any) -> Any:
    """Return the hashable form of an element of a set or a key of a dict."""
    if isinstance(key, set):
        return frozenset(key)
    return tuple.__new__(type(key), map(freeze_key, key)) if isinstance(key, tuple) else key


def make_default(field: dataclasses.Field[Any]) -> Any:
    if field.default_factory is not dataclasses.MISSING:
        return field.default_factory()
    return None if field.default is dataclasses.MISSING else field.default


def restore_dataclass(
    identity: list[Any], other_values: list[Any] | None = None, attributes: dict[str, Any] | None = None
) -> Any:
    """A key, such as the owner of a claim, lacks the values of the fields that are not compared."""
    instance = object.__new__(find_job_definition(*identity[:2]))
    fields = sorted(dataclasses.fields(instance), key=lambda field: not field.compare)
    if other_values is None:
        other_values = [make_default(field) for field in fields if not field.compare]
    for field, value in zip(fields, identity[2:] + other_values, strict=True):
        object.__setattr__(instance, field.name, freeze_key(value) if instance.__hash__ else value)
    set_attributes(instance, (attributes or {}).items())
    return instance


def restore_subclass(value: Any, module_name: str, class_name: str) -> Any:
    subclass = find_job_definition(module_name, class_name)
    return subclass._make(value) if isinstance(value, tuple) else subclass(value)


def restore_array(elements_and_shape: list[Any], dtype: str | None = None) -> Any:
    import numpy

    return numpy.array(elements_and_shape[0], dtype).reshape(elements_and_shape[1])


def restore_object(tag: str, arguments: list[Any]) -> Any:
    """Return the value whose JSON form is {"$TAG": arguments}."""
    return RESTORERS[tag](*arguments)


def restore_compound(kind: int, elements: list[Any]) -> Any:
    if kind in (SET_KIND, DICT_KIND):
        return restore_object("set" if kind == SET_KIND else "dict", elements)
    return restore_object(elements[0], elements[1:])


BASE_CONVERTERS: dict[type, Any] = {
    tuple: tuple,
    list: list,
    dict: dict,
    set: frozenset,
    frozenset: frozenset,
    bytes: bytes.__bytes__,
    bytearray: bytes,
    str: str.__str__,
    int: int.__int__,
    float: float.__float__,
}

RESTORERS: dict[str, Any] = {
    "bytes": bytes.fromhex,
    "complex": lambda parts: complex(*parts),
    "dataclass": restore_dataclass,
    "dict": lambda *entries: {freeze_key(key): value for key, value in entries},
    "enum": lambda identity: find_job_definition(*identity[:2])(identity[2]),
    "float": float,
    "fraction": lambda terms: find_definition("fractions", "Fraction")(*terms),
    "int": lambda digits: int(digits, 16),
    "ndarray": restore_array,
    "ordered_dict": lambda entries: collections.OrderedDict(restore_object("dict", entries)),
    "set": lambda *elements: set(map(freeze_key, elements)),
    "str": lambda digits: bytes.fromhex(digits).decode(),
    "subclass": restore_subclass,
    "tuple": lambda *elements: elements,
}
