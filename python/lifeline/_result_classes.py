"""Gives the reader of a result the dataclasses, named tuples and enums of the process that began the job.

The reader's own class serves only if it has the same fields. Otherwise one without methods is generated.
"""

import collections
import contextlib
import contextvars
import dataclasses
import enum
import functools
import json
from collections.abc import Callable, Iterable
from typing import Any

from . import _native
from ._pickling import find_definition, get_definition_name

ENUM_BASES = (enum.IntFlag, enum.Flag, enum.IntEnum, enum.StrEnum, enum.Enum)

# By "MODULE:NAME": the JSON text of the name of a base or of "dataclass", and of the fields or the members.
ClassLayouts = dict[str, str]

# While a document is parsed: the layouts of its job, and the function that parses one.
stored_layouts = contextvars.ContextVar[tuple[ClassLayouts, Callable[[str], Any]]]("stored_layouts")


def format_layout(kind: Any) -> str | None:
    if dataclasses.is_dataclass(kind):
        return json.dumps(["dataclass", [[field.name, field.compare] for field in dataclasses.fields(kind)]])
    if issubclass(kind, tuple) and hasattr(kind, "_fields"):
        return json.dumps(["tuple", getattr(kind, "_fields")])
    if issubclass(kind, enum.Enum):
        base = next(base for base in ENUM_BASES if issubclass(kind, base))
        with contextlib.suppress(TypeError, ValueError):  # No result can contain such a member.
            members = [[name, member.value] for name, member in kind.__members__.items()]
            return _native.format_value([base.__name__, members])
    return None


def describe_classes(values: Iterable[Any]) -> ClassLayouts:
    classes = (value for value in values if issubclass(type(value), type))
    return {":".join(get_definition_name(kind)): text for kind in classes if (text := format_layout(kind))}


@functools.cache
def generate_class(module_name: str, name: str, layout: str, parse_layout: Callable[[str], Any]) -> Any:
    base_name, fields = parse_layout(layout)
    short_name = name.rpartition(".")[2].partition("#")[0]
    kind: Any
    if base_name == "dataclass":
        fields = [(field, Any, dataclasses.field(compare=is_compared)) for field, is_compared in fields]
        kind = dataclasses.make_dataclass(short_name, fields, frozen=True)
    elif base_name == "tuple":
        kind = getattr(collections, "namedtuple")(short_name, fields, rename=True)
    else:
        kind = getattr(enum, base_name)(short_name, fields)
    kind.__module__, kind.__qualname__ = module_name, name
    return kind


def find_result_class(module_name: str, name: str) -> Any:
    layouts, parse_layout = stored_layouts.get(({}, json.loads))
    if (layout := layouts.get(f"{module_name}:{name}")) is None:
        return find_definition(module_name, name)
    with contextlib.suppress(ImportError, AttributeError, TypeError):
        if has_layout(kind := find_definition(module_name, name), layout):
            return kind
    return generate_class(module_name, name, layout, parse_layout)


@functools.lru_cache(1024)
def has_layout(kind: Any, layout: str) -> bool:
    return format_layout(kind) == layout
