"""Describes what tasks have added to a result, in a form that rounding and ties do not affect."""

import math
import numbers
import re
import sys
from typing import Any

from . import _native
from ._values import Maximum, Minimum, TopK, is_numpy_instance

RELATIVE_TOLERANCE = 1e-5  # Sums of `float32` depend on their order.
ABSOLUTE_TOLERANCE = 1e-9
FLOAT_PATTERN = re.compile(r"-?\d+(\.\d+|(\.\d+)?e[-+]?\d+)")

# By the subscripts of a part of the result: its number or array, and the error that rounding can cause.
Summary = dict[str, tuple[Any, Any]]


def format_key(key: Any) -> str:
    """Return a text that is equal for equal keys, in which floats are rounded."""
    text = _native.format_value(key)
    return FLOAT_PATTERN.sub(lambda match: f"{round(float(match[0]), 6) + 0.0:.6g}", text)


def is_inexact(number: Any) -> bool:
    return bool(number.dtype.kind == "f" if hasattr(number, "dtype") else isinstance(number, float))


class ResultSummarizer:
    def __init__(self) -> None:
        self.sums: Summary = {}
        self.ranked_values: dict[str, list[Any]] = {}

    def add_result(self, addend: Any, path: str = "result") -> None:
        if isinstance(addend, dict):
            for key, part in addend.items():
                self.add_result(part, f"{path}[{format_key(key)}]")
        elif isinstance(addend, list | tuple):
            for index, part in enumerate(addend):
                self.add_result(part, f"{path}[{index}]")
        elif isinstance(addend, set | frozenset):
            self.sums.update({f"{format_key(element)} in {path}": (True, 0) for element in addend})
        elif isinstance(addend, Minimum | Maximum | TopK):
            self.add_item(addend, path)
        elif isinstance(addend, str | bytes):  # The value of a Fold.
            self.sums[f"{path} == {addend!r}"] = True, 0
        elif addend is not None:
            self.add_number(addend.item() if is_numpy_instance(addend, "generic") else addend, path)

    def add_number(self, number: Any, path: str) -> None:
        if is_numpy_instance(number, "ndarray"):
            number = number.astype(float if is_inexact(number) else int)
        elif not isinstance(number, numbers.Complex):
            raise TypeError(f"cannot summarize a {type(number).__name__}")
        total, tolerance = self.sums.get(path, (0, 0))
        if is_inexact(number) or isinstance(number, complex):
            tolerance = tolerance + abs(number) * RELATIVE_TOLERANCE + ABSOLUTE_TOLERANCE
        self.sums[path] = total + number, tolerance

    def add_item(self, reducer: Minimum | Maximum | TopK, path: str) -> None:
        """Keep only the leading number, since rounding can select another witness of that value."""
        name, item, *options = reducer.reduction
        count, is_least = options or (1, name == "minimum")
        while isinstance(item, list | tuple) and item:
            item = item[0]
        if isinstance(item, numbers.Real):
            values = self.ranked_values.setdefault(path, [])
            values.append(int(item) if isinstance(item, numbers.Integral) else float(item))
            values.sort(reverse=not is_least)
            del values[count:]

    def finish_summary(self) -> Summary:
        for path, values in self.ranked_values.items():
            self.add_result(values if len(values) > 1 else values[0], path)
        return self.sums


def get_number(summary: Summary, path: str) -> Any:
    return summary[path][0] if path in summary else 0


def is_different(left: Summary, right: Summary, path: str) -> bool:
    left_number, right_number = get_number(left, path), get_number(right, path)
    tolerance = sum(summary[path][1] for summary in (left, right) if path in summary)
    try:
        if not any(is_numpy_instance(number, "ndarray") for number in (left_number, right_number)):
            return not is_close(left_number, right_number, tolerance)
        with sys.modules["numpy"].errstate(all="ignore"):
            return not is_close(left_number, right_number, tolerance).all()
    except (OverflowError, ValueError):  # A huge integer and a float, or arrays of different shapes.
        return True


def is_close(left: Any, right: Any, tolerance: Any) -> Any:
    """The arguments are numbers or arrays."""
    is_within_tolerance = (abs(left - right) <= tolerance) & (tolerance < math.inf)
    return (left == right) | is_within_tolerance | ((left != left) & (right != right))
