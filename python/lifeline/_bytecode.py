"""Finds the operands and the consumers of the operations in a function's code."""

import dis
import functools
from collections.abc import Iterator
from types import CodeType
from typing import Any, NamedTuple

from ._shells import list_code_objects

JUMP_OPCODES = frozenset((*dis.hasjrel, *dis.hasjabs))
VARIABLE_LOADS = ("LOAD_FAST", "LOAD_DEREF", "LOAD_GLOBAL")


class Operation(NamedTuple):
    name: str  # One name for the variants of an instruction in all versions of Python.
    argument: Any
    stack_effect: int
    has_predecessor: bool  # It runs only after the previous operation.
    line_number: int | None


def normalize_name(instruction: dis.Instruction) -> str:
    name = instruction.opname
    if name.startswith("LOAD_FAST"):
        return "LOAD_FAST"
    if name in ("LOAD_SMALL_INT", "LOAD_COMMON_CONSTANT"):
        return "LOAD_CONST"
    if name == "BINARY_OP" and instruction.argrepr == "[]":
        return "BINARY_SUBSCR"
    return "LOAD_ATTR" if name == "LOAD_METHOD" else name


@functools.lru_cache(4096)
def list_operations(code: CodeType) -> list[Operation]:
    """An instruction that combines two operations on local variables becomes those two."""
    operations, has_predecessor = [], True
    for instruction in dis.get_instructions(code):
        has_predecessor = has_predecessor and not instruction.is_jump_target
        if instruction.opname == "EXTENDED_ARG":
            continue
        line_number = instruction.positions.lineno if instruction.positions else None
        if instruction.opname.count("_FAST") == 2:
            words = [word for word in instruction.opname.split("_") if word in ("LOAD", "STORE")]
            for word, variable in zip(words, instruction.argval):
                effect = 1 if word == "LOAD" else -1
                operations.append(Operation(f"{word}_FAST", variable, effect, has_predecessor, line_number))
                has_predecessor = True
        else:
            effect = dis.stack_effect(instruction.opcode, instruction.arg, jump=False)
            name = normalize_name(instruction)
            operations.append(Operation(name, instruction.argval, effect, has_predecessor, line_number))
        has_predecessor = instruction.opcode not in JUMP_OPCODES
    return operations


def find_operations(function: Any, *names: str) -> Iterator[tuple[list[Operation], int]]:
    """Yield the operations of the enclosing code and the index, also for nested functions."""
    for code in list_code_objects(function.__code__):
        operations = list_operations(code)
        yield from ((operations, index) for index, item in enumerate(operations) if item.name in names)


def get_operand(operations: list[Operation], end: int) -> list[Operation]:
    """Return those that compute the top of the stack before the index `end`, or none if they branch."""
    size = 0
    for start in reversed(range(end)):
        if not operations[start + 1].has_predecessor:
            break
        if (size := size + operations[start].stack_effect) >= 1 and operations[start].name != "PUSH_NULL":
            return operations[start:end] if size == 1 else []
    return []


def is_subscripted(operations: list[Operation], index: int, depth: int) -> bool:
    """Whether the result of the operation at `index` is only read, through `depth` subscripts in a row."""
    if depth == 0:
        return True
    if operations[index + 1].name == "STORE_FAST":
        variable = operations[index + 1].argument
        loads = [end for end, item in enumerate(operations) if item[:2] == ("LOAD_FAST", variable)]
        return all(end > index and is_subscripted(operations, end, depth) for end in loads)
    return any(
        len(get_operand(operations, end)) == end - index - 1 and is_subscripted(operations, end, depth - 1)
        for end in range(index + 2, len(operations))
        if operations[end].name == "BINARY_SUBSCR"
    )
