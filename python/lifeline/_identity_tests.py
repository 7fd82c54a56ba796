"""Finds code that could tell a task's copy of an object of the search from that object.

A copy equals its original, but `is` and `id` have no hook through which it could pass for that.
"""

import builtins
import functools
import inspect
import operator
import sys
from collections.abc import Callable, Container, Iterator
from types import MemberDescriptorType
from typing import Any, NamedTuple

from ._bytecode import Operation, find_operations, get_operand, list_operations
from ._references import initial_objects
from ._shells import list_cell_contents
from ._user_code import UserCode, is_first_parameter, is_own_function, list_names

UNKNOWN = object()
MAX_ASSIGNMENT_DEPTH = 3

Evaluator = Callable[[Operation], list[Any]]  # Returns the values that a variable can have.


class IdentityTest(NamedTuple):
    function_name: str
    line_number: int | None
    copied_object: Any


def evaluate_variable(operation: Operation, function: Any, search: Any, code: UserCode) -> Any:
    if is_first_parameter(function, operation):
        return search if isinstance(search, tuple(code.method_classes.get(function, ()))) else UNKNOWN
    if operation.name == "LOAD_GLOBAL":
        return function.__globals__.get(operation.argument, vars(builtins).get(operation.argument, UNKNOWN))
    cells = dict(zip(function.__code__.co_freevars, function.__closure__ or ()))
    if operation.name == "LOAD_DEREF" and operation.argument in cells:
        return list_cell_contents(cells[operation.argument]).get("cell_contents", UNKNOWN)
    return UNKNOWN


def evaluate_attribute(owner: Any, name: str) -> Any:
    """It runs no property of the user."""
    if issubclass(type(owner), type):
        return getattr(owner, name, UNKNOWN)
    member = inspect.getattr_static(owner, name, UNKNOWN)
    if type(member) is MemberDescriptorType:
        return getattr(owner, name, UNKNOWN)
    return UNKNOWN if hasattr(type(member), "__get__") else member


def is_only(values: list[Any], expected: Any) -> bool:
    return all(value is expected for value in values)


def list_elements(container: Any) -> list[Any]:
    if isinstance(container, dict | list | tuple) and container:
        return list(container.values() if isinstance(container, dict) else container)
    return [UNKNOWN]


def list_values(operand: list[Operation], evaluate: Evaluator) -> list[Any]:
    """Return those that `operand` can have now, with UNKNOWN for any. A constant is Ellipsis."""
    if not operand:
        return [UNKNOWN]
    if len(operand) == 1:
        return [...] if operand[0].name == "LOAD_CONST" else evaluate(operand[0])
    last = operand[-1]
    is_type_call = last.name == "CALL" and is_only(evaluate(operand[0]), type)
    if is_type_call or last[:2] == ("LOAD_ATTR", "__class__"):
        return [type]
    if last.name == "LOAD_ATTR":
        owners = list_values(operand[:-1], evaluate)
        return [UNKNOWN if owner is UNKNOWN else evaluate_attribute(owner, last.argument) for owner in owners]
    if last.name == "BINARY_SUBSCR" and (key := get_operand(operand, len(operand) - 1)):
        containers = list_values(operand[: -len(key) - 1], evaluate)
        return [element for container in containers for element in list_elements(container)]
    return [UNKNOWN]


def list_assigned_values(operations: list[Operation], index: int, evaluate: Evaluator) -> list[Any]:
    """Return those that the `STORE_FAST` at `index` can assign, also as the variable of a loop."""
    if [item.name for item in operations[max(index - 2, 0):index]] == ["GET_ITER", "FOR_ITER"]:
        containers = list_values(get_operand(operations, index - 2), evaluate)
        values = [
            element
            for container in containers
            for element in (list_elements(container) if type(container) in (list, tuple) else [UNKNOWN])
        ]
    else:
        values = list_values(get_operand(operations, index), evaluate)
    return [UNKNOWN] if is_only(values, None) else values  # A task may replace None.


def make_evaluator(function: Any, operations: list[Operation], search: Any, code: UserCode) -> Evaluator:
    """Only the assignments in `function` itself determine one of its local variables that is no parameter."""
    own_code = function.__code__
    parameter_count = own_code.co_argcount + own_code.co_kwonlyargcount
    parameter_count += (own_code.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS)).bit_count()
    local_names = own_code.co_varnames[parameter_count:] if operations == list_operations(own_code) else ()

    def evaluate(operation: Operation, depth: int = MAX_ASSIGNMENT_DEPTH) -> list[Any]:
        if operation.name != "LOAD_FAST" or operation.argument not in local_names or depth == 0:
            return [evaluate_variable(operation, function, search, code)]
        return [
            value
            for index, item in enumerate(operations)
            if item[:2] == ("STORE_FAST", operation.argument)
            for value in list_assigned_values(operations, index, functools.partial(evaluate, depth=depth - 1))
        ] or [UNKNOWN]

    return evaluate


def may_compare_copy(operands: list[list[Any]], kind: type, copied_ids: Container[int]) -> bool:
    """`operands` has the possible values of each. `copied_ids` are those of the originals of type `kind`."""

    def may_have_copy(value: Any) -> bool:
        is_uncopied = id(value) in initial_objects.references and id(value) not in copied_ids
        return type(value) is kind and not is_uncopied

    if all(id(value) in initial_objects.references for values in operands for value in values):
        return False  # Both are originals.
    has_copy = [any(map(may_have_copy, values)) for values in operands]
    # A task may replace None.
    is_unknown = [
        id(UNKNOWN) in map(id, values) or all(value is None for value in values) for values in operands
    ]
    return all(map(operator.or_, has_copy, is_unknown))


def is_shortcut(function: Any) -> bool:
    """Whether it is an `__eq__` that goes on to compare the contents. A dataclass may have none."""
    is_generated = function.__code__.co_qualname.startswith("__create_fn__")
    return function.__name__ == "__eq__" and (is_generated or any(find_operations(function, "COMPARE_OP")))


@functools.lru_cache(64)
def collect_testing_functions(
    search_type: type, method_names: tuple[str, ...], copied_types: frozenset[type], _module_count: int
) -> tuple[UserCode, list[Any]]:
    """Return those with an `is` or an `id` that the methods, or the operators of the copies, can call."""
    code = UserCode(search_type)
    operators = (
        function
        for function in code.operator_methods
        if any(issubclass(kind, tuple(code.method_classes.get(function, ()))) for kind in copied_types)
    )
    functions = [
        function
        for function in code.collect_functions(method_names) | code.add_callees(operators)
        if is_own_function(function) and not is_shortcut(function)
        if any(find_operations(function, "IS_OP")) or "id" in list_names([function])
    ]
    return code, sorted(functions, key=operator.attrgetter("__qualname__"))


def list_tests(function: Any, search: Any, code: UserCode) -> Iterator[tuple[Operation, list[list[Any]]]]:
    """Yield each `is` and `id`, with the values that its operands can have."""
    for operations, index in find_operations(function, "LOAD_GLOBAL", "IS_OP"):
        if operations[index].name == "IS_OP":
            evaluate = make_evaluator(function, operations, search, code)
            right = get_operand(operations, index)
            left = get_operand(operations, index - len(right)) if right else []
            yield operations[index], [list_values(operand, evaluate) for operand in (left, right)]
        elif evaluate_variable(operations[index], function, search, code) is id:
            yield operations[index], [[UNKNOWN]]


def find_identity_test(
    search: Any, method_names: tuple[str, ...], copied_objects: dict[type, dict[int, Any]]
) -> IdentityTest | None:
    search_type: Any = type(search)
    kinds = frozenset(copied_objects)
    code, functions = collect_testing_functions(search_type, method_names, kinds, len(sys.modules))
    for function in functions:
        for operation, operands in list_tests(function, search, code):
            for kind, objects in copied_objects.items():
                if may_compare_copy(operands, kind, objects):
                    values = (value for values in operands for value in values if id(value) in objects)
                    copied_object = next(values, next(iter(objects.values())))
                    return IdentityTest(function.__qualname__, operation.line_number, copied_object)
    return None
