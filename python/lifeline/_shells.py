"""Rebuilds the classes and functions that a node cannot import: first an empty shell, and then its members.

The cells of closures and the members of enums are shells too. A pickle can thus complete all code before it
creates the first instance, which needs the `__hash__` of its class.
"""

import abc
import builtins
import contextlib
import dis
import enum
import functools
import os
import sys
import weakref
from collections.abc import Callable, Iterator
from types import CellType, CodeType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

from ._reduction import (
    get_namespace,
    is_importable,
    is_python_class,
    is_user_class,
    list_attributes,
    set_attributes,
)

GLOBAL_OPERATIONS = {"LOAD_GLOBAL", "STORE_GLOBAL", "DELETE_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"}
NAMESPACE_VARIABLES = ("__name__", "__package__", "__path__", "__file__")
# The interpreter makes or caches these members of a class.
IMPLICIT_MEMBERS = {
    *("__module__", "__dict__", "__weakref__", "__slotnames__", "_abc_impl"),
    *("__annotations__", "__annotate__", "__annotate_func__", "__annotations_cache__", "__classdictcell__"),
}
CREATION_MEMBERS = ("__slots__", "__orig_bases__")  # The creation of a class reads them.

# A class that comes in several pickles is one class.
classes_by_token = weakref.WeakValueDictionary[bytes, type]()
class_tokens = weakref.WeakKeyDictionary[type, bytes]()
# Those of the loaded search. Another pickle would give their methods other global variables.
complete_class_ids: set[int] = set()


class Call:
    """Unpickling it calls `function`."""

    def __init__(self, function: Callable[..., Any], *arguments: Any) -> None:
        self.function, self.arguments = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.arguments


class Assignment(NamedTuple):
    setter: Callable[[Any, str, Any], None]
    target: Any
    name: str
    value: Any


def is_shell(value: Any) -> bool:
    """Whether a pickle must contain `value`, which is a class, a function, a cell or a member of an enum."""
    kind = type(value)
    if issubclass(kind, enum.Enum):  # A combination of flags is no member.
        return is_shell(kind) and kind._member_map_.get(value._name_) is value
    is_definition = kind is FunctionType or (issubclass(kind, type) and is_python_class(value))
    return kind is CellType or (is_definition and not is_importable(value))


def list_code_objects(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from list_code_objects(constant)


@functools.lru_cache(4096)
def list_global_names(code: CodeType) -> list[str]:
    instructions = (item for part in list_code_objects(code) for item in dis.get_instructions(part))
    return list(dict.fromkeys(item.argval for item in instructions if item.opname in GLOBAL_OPERATIONS))


def list_used_globals(function: Any) -> dict[str, Any]:
    namespace = function.__globals__
    return {name: namespace[name] for name in list_global_names(function.__code__) if name in namespace}


def find_module(function: Any) -> Any:
    """Return the module whose variables are the globals of `function`, or None."""
    module = sys.modules.get(str(function.__globals__.get("__name__")))
    is_module = isinstance(module, ModuleType) and get_namespace(module) is function.__globals__
    return module if is_module else None


def list_submodules(function: Any, values: list[Any]) -> list[ModuleType]:
    """Return the modules such as `scipy.linalg` that `function` may reach through one of `values`."""
    modules = [value for value in values if issubclass(type(value), ModuleType)]
    names = [name for code in list_code_objects(function.__code__) for name in code.co_names if modules]
    module_count = len(modules)
    for module in modules:
        for name in names:
            submodule = sys.modules.get(f"{get_namespace(module).get('__name__')}.{name}")
            if isinstance(submodule, ModuleType) and submodule not in modules:
                modules.append(submodule)
    return modules[module_count:]


def list_annotations(definition: Any) -> dict[str, Any]:
    """Since Python 3.14 they are evaluated on demand, which fails for a name under `TYPE_CHECKING`."""
    with contextlib.suppress(Exception):
        if sys.version_info >= (3, 14) or not isinstance(definition, type):
            annotations = definition.__annotations__
        else:
            annotations = vars(definition).get("__annotations__")
        return {"__annotations__": annotations} if annotations else {}
    return {}


def list_registered_classes(kind: Any) -> list[type]:
    references = sys.modules["_abc"]._get_dump(kind)[0] if "_abc_impl" in vars(kind) else ()
    classes = [subclass for reference in references if (subclass := reference()) is not None]
    return sorted(classes, key=lambda subclass: (subclass.__module__, subclass.__qualname__))


def list_class_members(kind: Any) -> dict[str, Any]:
    members = {
        name: member
        for name, member in vars(kind).items()
        if name not in IMPLICIT_MEMBERS and not (type(member) is MemberDescriptorType)
    }
    if "_value2member_map_" in members:  # It caches the combinations of flags.
        entries = members["_value2member_map_"].items()
        members["_value2member_map_"] = {
            key: item for key, item in entries if item._name_ in kind._member_map_
        }
    if registered_classes := list_registered_classes(kind):
        members["_abc_impl"] = registered_classes
    return members


def list_member_attributes(member: Any) -> dict[str, Any]:
    """Omit the cache of a flag."""
    return {name: value for name, value in list_attributes(member).items() if name != "_inverted_"}


def list_function_attributes(function: Any) -> dict[str, Any]:
    attributes = {name: getattr(function, name) for name in ("__defaults__", "__kwdefaults__")}
    return {**{name: value for name, value in attributes.items() if value is not None}, **vars(function)}


def list_cell_contents(cell: Any) -> dict[str, Any]:
    with contextlib.suppress(ValueError):  # It is empty.
        return {"cell_contents": cell.cell_contents}
    return {}


@contextlib.contextmanager
def suspend_subclass_hooks(bases: tuple[type, ...]) -> Iterator[None]:
    """The caller's state already has the effects of the user's `__init_subclass__`, as on a registry."""
    owners = {id(owner): owner for base in bases for owner in base.__mro__ if is_user_class(owner)}.values()
    hooks = [
        (owner, vars(owner)["__init_subclass__"]) for owner in owners if "__init_subclass__" in vars(owner)
    ]
    for owner, _ in hooks:
        type.__delattr__(owner, "__init_subclass__")
    try:
        yield
    finally:
        for owner, hook in hooks:
            type.__setattr__(owner, "__init_subclass__", hook)


def find_class_constructor(metaclass: type) -> Any:
    """Skip the user's metaclasses, and those that only derive members, such as that of an enum."""
    return next(
        owner
        for owner in metaclass.__mro__
        if owner is abc.ABCMeta
        or not is_python_class(owner)
        or not (is_user_class(owner) or owner.__module__ in sys.stdlib_module_names)
    )


def make_class(
    token: bytes, metaclass: type, name: str, bases: Any, namespace: Any, member_names: tuple[str, ...]
) -> type:
    if (kind := classes_by_token.get(token)) is not None:
        return kind
    constructor = find_class_constructor(metaclass)
    members = constructor.__prepare__(name, bases)
    for member_name, member in namespace:
        members[member_name] = member
    with suspend_subclass_hooks(bases):
        new_kind: type = constructor.__new__(metaclass, name, bases, members)
        constructor.__init__(new_kind, name, bases, members)
    for member_name in list_class_members(new_kind).keys() - {
        *member_names,
        "__doc__",
        "__abstractmethods__",
    }:
        type.__delattr__(new_kind, member_name)
    for member_name in member_names:  # The values arrive in another order.
        if not member_name.startswith("_") and member_name not in vars(new_kind):
            type.__setattr__(new_kind, member_name, None)
    classes_by_token[token], class_tokens[new_kind] = new_kind, token
    return new_kind


def assign_class_member(kind: Any, name: str, value: Any) -> None:
    if id(kind) in complete_class_ids:
        return
    if name == "_abc_impl":
        for subclass in value:
            abc.ABCMeta.register(kind, subclass)
    else:
        type.__setattr__(kind, name, value)


def make_enum_member(kind: type, name: str, base: Any, arguments: tuple[Any, ...]) -> Any:
    members = vars(kind).get("_member_map_", {})  # An earlier pickle may have had the class.
    return members[name] if name in members else base.__new__(kind, *arguments)


def assign_member_attribute(member: Any, name: str, value: Any) -> None:
    if id(type(member)) not in complete_class_ids:
        set_attributes(member, [(name, value)])


def make_namespace(variables: tuple[tuple[str, Any], ...]) -> dict[str, Any]:
    return {"__builtins__": vars(builtins), **dict(variables)}


def make_function(code: CodeType, namespace: Any, cells: Any, *names_and_docstring: Any) -> Any:
    function = FunctionType(code, namespace, closure=cells)
    function.__module__, function.__name__, function.__qualname__, function.__doc__ = names_and_docstring
    return function


def make_cell() -> Any:
    return CellType()


def ignore_arguments(*_arguments: Any) -> None:
    pass


def reduce_class(kind: Any) -> tuple[Any, list[Assignment]]:
    token = class_tokens.setdefault(kind, os.urandom(16))
    classes_by_token[token] = kind
    members = list_class_members(kind)
    namespace = [("__module__", kind.__module__), ("__qualname__", kind.__qualname__)]
    namespace += [(name, members[name]) for name in CREATION_MEMBERS if name in members]
    arguments = token, type(kind), kind.__name__, kind.__bases__, tuple(namespace), tuple(members)
    members |= list_annotations(kind)
    return (make_class, arguments), [Assignment(assign_class_member, kind, *item) for item in members.items()]


def reduce_enum_member(member: Any) -> tuple[Any, list[Assignment]]:
    kind = type(member)
    base: Any = next(owner for owner in kind.__mro__ if not is_python_class(owner))
    if hasattr(base, "__getnewargs__"):
        arguments = base.__getnewargs__(member)
    else:
        arguments = () if base is object else base.__reduce__(member)[1]
    attributes = list_member_attributes(member).items()
    assignments = [Assignment(assign_member_attribute, member, *item) for item in attributes]
    return (make_enum_member, (kind, member._name_, base, arguments)), assignments


def reduce_function(function: Any, namespace: Call, sends_globals: bool) -> tuple[Any, list[Assignment]]:
    names = function.__module__, function.__name__, function.__qualname__, function.__doc__
    attributes = list_function_attributes(function) | list_annotations(function)
    assignments = [Assignment(setattr, function, *item) for item in attributes.items()]
    variables = list_used_globals(function) if sends_globals else {}
    enclosed_values = [
        value for cell in function.__closure__ or () for value in list_cell_contents(cell).values()
    ]
    for module in list_submodules(function, [*variables.values(), *enclosed_values]):
        assignments.append(Assignment(ignore_arguments, None, "", module))
    assignments += [Assignment(dict.__setitem__, namespace, *item) for item in variables.items()]
    return (make_function, (function.__code__, namespace, function.__closure__, *names)), assignments


def reduce_shell(value: Any) -> tuple[Any, list[Assignment]]:
    """Return the function and the arguments that make the shell of a class, a cell or a member of an enum."""
    if type(value) is CellType:
        return (make_cell, ()), [
            Assignment(setattr, value, *item) for item in list_cell_contents(value).items()
        ]
    return reduce_class(value) if issubclass(type(value), type) else reduce_enum_member(value)
