"""Which of the user's functions a method can call, and how those use the attributes of objects."""

import functools
import inspect
import sys
from collections.abc import Iterable, Iterator
from types import FunctionType, MemberDescriptorType, ModuleType
from typing import Any

from . import _native
from ._bytecode import VARIABLE_LOADS, Operation, find_operations, get_operand
from ._pickling import definition_names
from ._reduction import get_namespace, is_user_class, is_user_module
from ._shells import list_cell_contents, list_code_objects

WRAPPED_FUNCTION_NAMES = ("__func__", "__wrapped__", "fget", "fset", "func")
ATTRIBUTE_OPERATIONS = ("LOAD_ATTR", "STORE_ATTR", "DELETE_ATTR")
GLOBAL_OPERATIONS = ("LOAD_GLOBAL", "STORE_GLOBAL", "LOAD_NAME")


def is_own_function(function: Any) -> bool:
    """A class of the user can also have functions of a library, as an enum has."""
    return is_user_module(function.__globals__.get("__name__"))


def list_functions(value: Any) -> Iterator[Any]:
    """Those that a use of the member or the variable `value` can call."""
    if type(value) is FunctionType and is_own_function(value):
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

    @functools.cached_property
    def method_classes(self) -> dict[Any, list[type]]:
        """The classes that have a function as a method of their instances, by that function."""
        classes: dict[Any, list[type]] = {}
        for kind in self.classes:
            for member in vars(kind).values():
                if not issubclass(type(member), (staticmethod, classmethod, type)):
                    for function in list_functions(member):
                        classes.setdefault(function, []).append(kind)
        return classes

    @functools.cached_property
    def operator_methods(self) -> set[Any]:
        """Code calls them without a name. A constructor's call names its class."""
        methods = (function for kind in self.classes for function in list_functions(kind))
        return self.add_callees(method for method in methods if "init" not in method.__name__)

    def find_values(self, name: str, function: Any) -> list[Any]:
        """Return all that `name` may mean in `function`."""
        namespaces = (function.__globals__, *self.namespaces, *map(vars, self.classes))
        return [members[name] for members in namespaces if name in members]

    def collect_functions(self, method_names: Iterable[str]) -> set[Any]:
        members = [inspect.getattr_static(self.search_type, name, None) for name in method_names]
        return self.add_callees(function for member in members for function in list_functions(member))

    def add_callees(self, callers: Iterable[Any]) -> set[Any]:
        pending = list(callers)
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

    def list_receiver_classes(self, function: Any, operations: list[Operation], index: int) -> list[type]:
        """Return the classes of the method `function` if the attribute at `index` is one of its `self`."""
        operand = get_operand(operations, index)
        if len(operand) != 1 or not is_first_parameter(function, operand[0]):
            return []
        return self.method_classes.get(function, [])

    def has_alias(self, search: Any, functions: set[Any]) -> bool:
        """Whether `functions` can reach `search` other than as the `self` of its methods."""
        holders = _native.list_holders(search)
        namespaces = [*(function.__globals__ for function in functions), *self.namespaces]
        names = list_names(functions)
        return (
            any(type(holder) is not list or _native.list_holders(holder) for holder in holders)
            or any(
                namespace[name] is value
                for namespace in (*namespaces, *map(vars, self.classes))
                for name in names & namespace.keys()
                for value in (search, *holders)
            )
            or any(
                isinstance(search, tuple(self.method_classes.get(function, ())))
                and passes_first_parameter(function)
                for function in functions
            )
        )

    def list_uses(
        self, functions: set[Any], name: str, holder: Any, search: Any
    ) -> Iterator[tuple[list[Operation], int]]:
        """Yield the operations that may use the attribute `name` of `holder`, or of anything for None."""
        is_aliased = holder is not search or self.has_alias(search, functions)
        for function in functions:
            for operations, index in find_operations(function, *ATTRIBUTE_OPERATIONS, *GLOBAL_OPERATIONS):
                if operations[index].argument != name:
                    continue
                if holder is not None:
                    classes = self.list_receiver_classes(function, operations, index)
                    is_other_holder = not isinstance(holder, tuple(classes)) if classes else not is_aliased
                    if is_other_holder or operations[index].name in GLOBAL_OPERATIONS:
                        continue
                yield operations, index


@functools.cache
def get_user_code(search_type: type) -> UserCode:
    return UserCode(search_type)


def is_first_parameter(function: Any, operation: Operation) -> bool:
    code = function.__code__
    is_local = operation.name in ("LOAD_FAST", "LOAD_DEREF")
    return is_local and code.co_argcount > 0 and operation.argument == code.co_varnames[0]


def passes_first_parameter(function: Any) -> bool:
    """Whether it uses `self` for more than its attributes. A nested function gets it in a tuple of cells."""
    cell_names = function.__code__.co_cellvars
    return any(
        is_first_parameter(function, operations[index])
        and operations[index + 1].name not in (*ATTRIBUTE_OPERATIONS, "LOAD_SUPER_ATTR")
        and (operations[index].name == "LOAD_DEREF" or operations[index].argument not in cell_names)
        for operations, index in find_operations(function, *VARIABLE_LOADS)
    )


def list_names(functions: Iterable[Any]) -> set[str]:
    return {
        name
        for function in functions
        for code in list_code_objects(function.__code__)
        for name in code.co_names
    }
