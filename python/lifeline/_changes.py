"""Finds changes of the search or of a global variable that only one worker would have.

Memos, counters and scratch space change too, and are harmless. They belong to code that the tasks call, so
a change counts only if other code names the changed attribute.
"""

import dis
import functools
import inspect
import math
import sys
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, MemberDescriptorType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from . import _native
from ._description import Describer, is_flat
from ._errors import InputError
from ._pickling import definition_names
from ._reduction import (
    get_namespace,
    get_type_traits,
    is_exact_array,
    is_user_class,
    is_user_module,
    list_attributes,
)
from ._shells import list_cell_contents, list_code_objects

SET_UP_METHOD_NAMES = ("make_root", "set_up", "set_up_next_round", "find_initial_solution")
WRAPPED_FUNCTION_NAMES = ("__func__", "__wrapped__", "fget", "fset", "func")
MISSING = object()


class Change(NamedTuple):
    name: str  # Of the attribute or the variable.
    owner: Any  # The changed object, or None for an assignment to the search, a class or a module.


def list_functions(value: Any) -> Iterator[Any]:
    """Those that a use of the member or the variable `value` can call."""
    if type(value) is FunctionType and is_user_module(value.__globals__.get("__name__")):
        yield value
    if issubclass(type(value), type):
        members = vars(value).items() if is_user_class(value) else ()
        yield from (member for name, member in members if name[:2] == "__" and type(member) is FunctionType)
    elif callable(value) or hasattr(type(value), "__get__"):
        for name in WRAPPED_FUNCTION_NAMES:
            part = inspect.getattr_static(value, name, None)
            part = part.__get__(value) if type(part) is MemberDescriptorType else part
            yield from [part] if type(part) is FunctionType else ()


class UserCode:
    """The calls between the user's functions, as far as the names in their code show them."""

    def __init__(self, search_type: type) -> None:
        classes = [value for _, value in definition_names.values() if issubclass(type(value), type)]
        namespaces = [
            get_namespace(module)
            for name, module in sys.modules.copy().items()
            if isinstance(module, ModuleType) and is_user_module(name)
        ]
        classes += [
            value for names in namespaces for value in names.values() if issubclass(type(value), type)
        ]
        self.classes = [kind for kind in {*classes, *search_type.__mro__} if is_user_class(kind)]
        self.search_type, self.namespaces = search_type, namespaces

    def find_values(self, name: str, function: Any) -> list[Any]:
        """Return all that `name` may mean in `function`."""
        namespaces = (function.__globals__, *self.namespaces, *map(vars, self.classes))
        return [members[name] for members in namespaces if name in members]

    def collect_functions(self, method_names: Iterable[str]) -> set[Any]:
        members = [inspect.getattr_static(self.search_type, name, None) for name in method_names]
        pending = [function for member in members for function in list_functions(member)]
        functions = set(pending)
        while pending:
            function = pending.pop()
            values = [
                value for cell in function.__closure__ or () for value in list_cell_contents(cell).values()
            ]
            values += [value for name in list_names([function]) for value in self.find_values(name, function)]
            pending += (
                new_functions := {item for value in values for item in list_functions(value)} - functions
            )
            functions |= new_functions
        return functions


def list_names(functions: Iterable[Any]) -> set[str]:
    return {
        name
        for function in functions
        for code in list_code_objects(function.__code__)
        for name in code.co_names
    }


class WatchedNames(NamedTuple):
    names: set[str]
    namespaces: list[Any]  # The dicts of the classes and the globals that have such names.


def make_watched_names(names: set[str], code: UserCode, functions: Iterable[Any]) -> WatchedNames:
    namespaces = [*(function.__globals__ for function in functions), *code.namespaces]
    unique_namespaces = {id(namespace): namespace for namespace in namespaces}.values()
    return WatchedNames(names, [*unique_namespaces, *map(vars, code.classes)])


def is_equal_value(left: Any, right: Any) -> bool:
    return left is right or (is_flat([left, right]) and type(left) is type(right) and bool(left == right))


def list_assigned_attributes(instance: Any) -> list[str]:
    """Return the names whose values differ from those in the snapshot of `instance`."""
    traits = get_type_traits(type(instance))
    parts, slot_count = _native.list_initial_parts(instance, MISSING), len(traits.slots)
    entries = parts[slot_count:]
    initial = dict(zip(traits.slots, parts)) | dict(zip(entries[::2], entries[1::2]))
    current = list_attributes(instance)
    names = (initial | current).keys() - traits.cached_names
    return [
        name for name in names if not is_equal_value(initial.get(name, MISSING), current.get(name, MISSING))
    ]


class ChangeWatch:
    """Lists the changes since its construction."""

    def __init__(self, search: Any, watched: WatchedNames) -> None:
        self.search, self.watched = search, watched
        self.variables = self.list_variables()
        self.changed_ids = set(map(id, _native.list_changed_objects([search, *self.variables.values()])))

    def list_variables(self) -> dict[tuple[int, str], Any]:
        attributes = list_attributes(self.search)
        names = self.watched.names - get_type_traits(type(self.search)).cached_names
        return {
            (index, name): namespace[name]
            for index, namespace in enumerate((attributes, *self.watched.namespaces))
            for name in names & namespace.keys()
        }

    def list_changes(self) -> Iterator[Change]:
        for key, value in self.list_variables().items():
            is_import = issubclass(type(value), ModuleType)
            if not is_import and not is_equal_value(self.variables.get(key, MISSING), value):
                yield Change(key[1], None)
        changed_objects = _native.list_changed_objects([self.search, *self.variables.values()])
        changed_objects = [value for value in changed_objects if id(value) not in self.changed_ids]
        for value, holder_name in zip(changed_objects, self.find_attribute_names(changed_objects)):
            traits = get_type_traits(type(value))
            is_instance = traits.is_user_class and traits.is_plain
            names = list_assigned_attributes(value) if is_instance else [holder_name]
            yield from (Change(name, value) for name in names if name in self.watched.names)

    def find_attribute_names(self, values: list[Any]) -> Iterator[str]:
        """For each, the last attribute of the user's objects or the variable on the way to it."""
        roots = [SimpleNamespace(**{name: value}) for (_, name), value in self.variables.items()]
        describer = Describer(dict.fromkeys(definition_names))
        steps = describer.describe_value([self.search, *roots] if values else None, "").steps
        root_names = {id(root): name for root, (_, name) in zip(roots, self.variables)}
        owners = dict(describer.objects.values())
        for value in values:
            index, name = describer.objects.get(id(value), (-1, None))[0], ""
            while index >= 0 and not name:
                index, template, argument = steps[index]
                is_attribute = template == "{}.{}" and is_user_class(type(owners.get(index)))
                name = argument if is_attribute else root_names.get(id(owners.get(index)), "")
            yield name


@functools.cache
def get_user_code(search_type: type) -> UserCode:
    return UserCode(search_type)


@functools.cache
def select_set_up_names(search_type: type, method_name: str, method_names: tuple[str, ...]) -> WatchedNames:
    """Return the names that both the method, apart from code of tasks, and another call of a method use."""
    code = get_user_code(search_type)
    task_functions = code.collect_functions(set(method_names) - {*SET_UP_METHOD_NAMES, "report"})
    own_functions = code.collect_functions([method_name]) - task_functions
    reader_names = [name for name in method_names if name != method_name or name == "set_up_next_round"]
    names = list_names(own_functions) & list_names(code.collect_functions(reader_names))
    return make_watched_names(names, code, own_functions)


class LocalChangeError(InputError):
    pass


def forbid_changes(search: Any, method_name: str, method_names: tuple[str, ...]) -> Callable[..., Any]:
    """Wrap a method that runs in one worker. It may change what it returns, which travels by value."""

    def call_method(*arguments: Any) -> Any:
        search_type: Any = type(search)
        watch = ChangeWatch(search, select_set_up_names(search_type, method_name, method_names))
        result = getattr(search, method_name)(*arguments)
        if changes := list(watch.list_changes()):
            describer = Describer(dict.fromkeys((*definition_names, id(search))))
            describer.describe_value(result, "")
            for change in changes:
                if id(change.owner) not in describer.objects:
                    raise LocalChangeError(
                        f"`{method_name}` has changed `{change.name}`, which later calls read. Each worker "
                        "has its own copy of the search and of the global variables, and only one would "
                        "have the change. Compute the value in `__init__` or in a "
                        "`functools.cached_property`, or return it as part of the root or the round"
                    )
        return result

    return call_method


def list_names_after_call() -> set[str]:
    """Return the names that the function which has called this package loads after that call."""
    frame = inspect.currentframe()
    while frame is not None and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    return {
        instruction.argval
        for instruction in (dis.get_instructions(frame.f_code) if frame else ())
        if frame and instruction.offset > frame.f_lasti
        if instruction.opname in ("LOAD_ATTR", "LOAD_NAME", "LOAD_GLOBAL")
    }


def is_empty_result(value: Any) -> bool:
    """Whether `value` is how a sum, a collection or an optimum starts."""
    if is_exact_array(value):
        return value.dtype.kind in "biufc" and not value.any()
    if type(value) in (list, dict) and value:
        return all(
            type(part) in (int, float) and not part
            for part in (value.values() if type(value) is dict else value)
        )
    return value is None or (
        isinstance(value, int | float | list | dict | set) and (not value or value in (math.inf, -math.inf))
    )


def watch_result_names(search: Any, method_names: tuple[str, ...], caller_names: set[str]) -> ChangeWatch:
    """Watch what tasks name, and what `report` or the caller reads after them."""
    code = get_user_code(type(search))  # type: ignore[arg-type]
    task_functions = code.collect_functions(set(method_names) - {*SET_UP_METHOD_NAMES, "report"})
    reader_names = caller_names | list_names(code.collect_functions(["report"]) - task_functions)
    watched = make_watched_names(reader_names & list_names(task_functions), code, task_functions)
    variables = ChangeWatch(search, watched).variables
    names = {name for (_, name), value in variables.items() if is_empty_result(value)}
    return ChangeWatch(search, watched._replace(names=names))
