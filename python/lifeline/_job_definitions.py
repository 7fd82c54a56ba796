"""Matches the classes and functions of a client, or of the reader of a result, with those of the job.

That process may be a later one, may have the script under another module name, and may have edited a class.
Its dataclass, named tuple or enum serves only with the same fields. Otherwise a bare one is generated.
"""

import collections
import contextlib
import contextvars
import dataclasses
import enum
import functools
import json
import os
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any, TypedDict

from . import _native
from ._description import encode_constant
from ._pickling import (
    DefinitionName,
    definition_names,
    find_definition,
    get_definition_name,
    is_hidden,
    list_module_classes,
)
from ._reduction import get_namespace
from ._references import initial_objects

ENUM_BASES = (enum.IntFlag, enum.Flag, enum.IntEnum, enum.StrEnum, enum.Enum)


class StoredDefinitions(TypedDict):
    layouts: dict[str, str]  # By "MODULE:NAME", the result of format_layout().
    module_names: dict[str, str]  # Of the script and the user's modules, by the real path of the file.


def compute_layout(definition: Any) -> str:
    """Return the JSON of the base and the fields or members of a class, or the hash of a function's code."""
    if not isinstance(definition, type):
        return encode_constant(definition.__code__).hex()[:16]
    if dataclasses.is_dataclass(definition):
        return json.dumps(
            ["dataclass", [[field.name, field.compare] for field in dataclasses.fields(definition)]]
        )
    if issubclass(definition, tuple) and hasattr(definition, "_fields"):
        return json.dumps(["tuple", getattr(definition, "_fields")])
    if issubclass(definition, enum.Enum):
        base = next(base for base in ENUM_BASES if issubclass(definition, base))
        with contextlib.suppress(TypeError, ValueError):  # No result can contain such a member.
            members = [[name, member.value] for name, member in definition.__members__.items()]
            return _native.format_value([base.__name__, members])
    return ""


layouts_by_definition = weakref.WeakKeyDictionary[Any, str]()


def format_layout(definition: Any) -> str:
    if definition not in layouts_by_definition:  # The values of an enum have the names of this process.
        layouts_by_definition[definition] = contextvars.Context().run(compute_layout, definition)
    return layouts_by_definition[definition]


def is_definition(value: Any) -> bool:
    return issubclass(type(value), (type, FunctionType))


def get_module_path(module_name: str) -> str:
    module = sys.modules.get(module_name)
    path = get_namespace(module).get("__file__") if isinstance(module, ModuleType) else None
    return os.path.realpath(path) if isinstance(path, str) else ""


def describe_definitions(values: Iterable[Any], own_names: Iterable[str]) -> StoredDefinitions:
    return StoredDefinitions(
        layouts={
            ":".join(map(str, get_definition_name(value))): format_layout(value)
            for value in values
            if is_definition(value)
        },
        module_names={path: name for name in (*own_names, "__main__") if (path := get_module_path(name))},
    )


@functools.cache
def generate_class(module_name: str, name: str, layout: str, parse_json: Callable[[str], Any]) -> Any:
    base_name, fields = parse_json(layout)
    short_name = name.rpartition(".")[2].partition("#")[0]
    if base_name == "dataclass":
        fields = [(field, Any, dataclasses.field(compare=is_compared)) for field, is_compared in fields]
        kind = dataclasses.make_dataclass(short_name, fields, frozen=True)
    elif base_name == "tuple":
        kind = getattr(collections, "namedtuple")(short_name, fields, rename=True)
    else:
        kind = getattr(enum, base_name)(short_name, fields)
    kind.__module__, kind.__qualname__ = module_name, name
    return kind


class JobDefinitions:
    def __init__(
        self, stored: StoredDefinitions, parse_json: Callable[[str], Any], is_format_1: bool
    ) -> None:
        self.is_format_1 = is_format_1
        self.layouts, self.module_names, self.parse_json = (
            stored["layouts"],
            stored["module_names"],
            parse_json,
        )
        self.find_definition = functools.cache(self.search_definition)
        self.translate_module_name = functools.cache(self.search_module_name)

    def call_function(self, function: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
        """The values that it converts have the definitions of this job."""
        token = current_job.set(self)
        try:
            return function(*arguments, **keywords)
        finally:
            current_job.reset(token)

    def search_module_name(self, name: str) -> str:
        """A child of `multiprocessing` has the script as `__mp_main__`."""
        return self.module_names.get(get_module_path(name), "__main__" if name == "__mp_main__" else name)

    def translate_name(self, definition: Any) -> tuple[DefinitionName, bool]:
        """Return the name, and whether the job has `definition`. Refuse another version of its class."""
        module_name, name = get_definition_name(definition)
        job_name = self.translate_module_name(module_name), name
        layout = self.layouts.get(":".join(map(str, job_name)))
        is_equal = layout == format_layout(definition)
        if layout and not is_equal and isinstance(definition, type):
            raise TypeError(f"the class {name} has other fields or members than it had when the job began")
        is_named = (
            isinstance(definition, type) or id(definition) in definition_names or not is_hidden(definition)
        )
        return job_name, is_equal and is_named

    def list_candidates(self, module_name: str, name: str) -> Iterator[Any]:
        """A notebook has several versions of a class."""
        yield from (
            value for key, value in reversed(list(definition_names.values())) if key == (module_name, name)
        )
        aliases = [alias for alias in list(sys.modules) if self.translate_module_name(alias) == module_name]
        for alias in (*aliases, module_name):
            with contextlib.suppress(ImportError, AttributeError):
                yield find_definition(alias, name)

    def search_definition(self, module_name: str, name: str) -> Any:
        if (layout := self.layouts.get(f"{module_name}:{name}")) is not None:
            for candidate in self.list_candidates(module_name, name):
                if is_definition(candidate) and format_layout(candidate) == layout:
                    return candidate
            if layout.startswith("["):
                return generate_class(module_name, name, layout, self.parse_json)
        return find_definition(module_name, name)


current_job = contextvars.ContextVar[JobDefinitions | None]("current_job", default=None)  # None on a node.
node_job = SimpleNamespace(is_format_1=False)  # The job that this process has loaded.


def is_job_of_format_1() -> bool:
    return bool((current_job.get() or node_job).is_format_1)


def find_job_definition(module_name: str, name: str) -> Any:
    job = current_job.get()
    return job.find_definition(module_name, name) if job else find_definition(module_name, name)


@functools.lru_cache
def verify_unique_name(kind: Any) -> None:
    """Nodes compare classes by their names. Only those that came with the search get a suffix."""
    if id(kind) in definition_names or not is_hidden(kind):
        return
    name = get_definition_name(kind)
    classes = [value for value in initial_objects.objects.values() if issubclass(type(value), type)]
    classes += list_module_classes(name)
    if any(other is not kind and get_definition_name(other) == name for other in classes):
        raise TypeError(
            f"a key or a result cannot contain one of several classes with the name {'.'.join(name)}; "
            "give each its own `__qualname__`"
        )


def get_job_class_name(kind: type) -> DefinitionName:
    verify_unique_name(kind)
    job = current_job.get()
    return job.translate_name(kind)[0] if job else get_definition_name(kind)


def find_shared_name(value: Any) -> DefinitionName | None:
    """Return the name of a class or a function that the nodes have got with the search."""
    if (job := current_job.get()) is None or not job.layouts:  # Format 1 lists none.
        return definition_names.get(id(value), (None,))[0]
    name, is_shared = job.translate_name(value) if is_definition(value) else (None, False)
    return name if is_shared else None
