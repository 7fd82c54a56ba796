"""A generated program with its expected output, and the comparison of that output."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

PREAMBLE = """\
#include <lifeline/client.hpp>
#include <lifeline/global_ref.hpp>
#include <lifeline/lifeline.hpp>
#include <lifeline/skeletons.hpp>

#include "support.hpp"

using namespace generated;
using namespace lifeline;
"""


@dataclass
class Program:
    source: str
    task_count: int
    # JSON, in which a function stands for every value that it accepts.
    expected_result: Any
    arguments: list[str] = field(default_factory=list)
    # Accepts the parsed lines of the solution file. None if the program has no such file.
    accepts_solutions: Callable[[list[Any]], bool] | None = None
    # Names the one construct that the library may refuse. Without it, the program must be exact.
    hazard: str | None = None
    # If set, the program must fail to compile, and its first error must have this text.
    required_error: str | None = None
    # If set, the program must compile, and exit 2 with this text.
    required_start_error: str | None = None


def find_difference(expected: Any, actual: Any, path: str = "result") -> str | None:
    if isinstance(expected, dict) and isinstance(actual, dict) and expected.keys() == actual.keys():
        differences = (
            find_difference(value, actual[key], f"{path}.{key}") for key, value in expected.items()
        )
        return next(filter(None, differences), None)
    if callable(expected):
        return (
            None if expected(actual) else f"{path} is {str(actual)[:200]}, which the oracle does not accept"
        )
    return None if expected == actual else f"{path} is {str(actual)[:200]}, expected {str(expected)[:200]}"
