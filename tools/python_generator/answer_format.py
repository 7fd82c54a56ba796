"""Generated scripts import this module to print an answer in a form that is equal for equal answers."""

import dataclasses
import enum
import json
import sys
from typing import Any


def describe_class(value: Any) -> str:
    """Distinguish the caller's class from a copy of it."""
    value_class = type(value)
    visible_class = getattr(sys.modules.get(value_class.__module__), value_class.__name__, value_class)
    return str(value_class.__name__) + ("" if visible_class is value_class else " (copy of the class)")


def describe_value(value: Any) -> Any:
    if isinstance(value, enum.Enum):
        return [describe_class(value), describe_value(value.value)]
    if hasattr(value, "dtype") and value.ndim:
        return ["array", describe_value(value.tolist())]
    if hasattr(value, "as_integer_ratio"):
        return "/".join(map(str, value.as_integer_ratio())).removesuffix("/1")
    if hasattr(value, "dtype"):
        return describe_value(value.item())
    if dataclasses.is_dataclass(value):
        fields = [getattr(value, field.name) for field in dataclasses.fields(value)]
        return [describe_class(value), *map(describe_value, fields)]
    if isinstance(value, list | tuple):
        return [describe_class(value), *map(describe_value, value)]
    if isinstance(value, set | frozenset):
        return ["set", *sorted(map(describe_value, value), key=json.dumps)]
    if isinstance(value, dict):
        return ["dict", *sorted(map(describe_value, value.items()), key=json.dumps)]
    return ascii(value)


def print_answer(answer: Any) -> None:
    print(json.dumps(describe_value(answer)))
