"""Gives the nodes those settings of the caller that decide whether an operation raises."""

import contextlib
import importlib
import sys
import warnings
from typing import Any, TypedDict

from ._pickling import find_definition, get_definition_name

DEFAULT_NUMPY_MODES = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
CALLBACK_MODES = ("call", "log")  # The nodes lack the callback.


class Settings(TypedDict):
    numpy_error_modes: dict[str, str]  # Those that differ from the default.
    # Up to the last with the action "error". Each has the action, the pattern of the message, the module and
    # the name of the category, the pattern of the module, and the line number.
    warning_filters: list[tuple[str, str, str, str, str, int]]
    max_integer_digit_count: int


def get_pattern(expression: Any) -> str:
    return "" if expression is None else str(getattr(expression, "pattern", expression))


def capture_settings() -> Settings:
    modes = sys.modules["numpy"].geterr() if "numpy" in sys.modules else {}
    error_indices = [index for index, item in enumerate(warnings.filters) if item[0] == "error"]
    filter_count = max(error_indices, default=-1) + 1
    return Settings(
        numpy_error_modes={
            name: mode
            for name, mode in modes.items()
            if mode != DEFAULT_NUMPY_MODES.get(name) and mode not in CALLBACK_MODES
        },
        warning_filters=[
            (action, get_pattern(message), *get_definition_name(category), get_pattern(module), line_number)
            for action, message, category, module, line_number in warnings.filters[:filter_count]
            if isinstance(category, type)
        ],
        max_integer_digit_count=sys.get_int_max_str_digits(),
    )


def describe_settings(settings: Settings) -> dict[str, str]:
    """Return what identifies them in a job, by name. Imports add filters that only hide warnings."""
    raising_modes = sorted(name for name, mode in settings["numpy_error_modes"].items() if mode == "raise")
    error_filters = sorted(item for item in settings["warning_filters"] if item[0] == "error")
    return {"numpy.geterr()": repr(raising_modes), "warnings.filters": repr(error_filters)}


def apply_settings(settings: Settings) -> None:
    sys.set_int_max_str_digits(settings["max_integer_digit_count"])
    if settings["numpy_error_modes"] or "numpy" in sys.modules:
        importlib.import_module("numpy").seterr(**DEFAULT_NUMPY_MODES | settings["numpy_error_modes"])
    filters = []
    for action, message, module_name, name, module, line_number in settings["warning_filters"]:
        with contextlib.suppress(ImportError, AttributeError):  # Then no task can issue that category.
            filters.append((action, message, find_definition(module_name, name), module, line_number))
    for fields in reversed(filters):  # An import of a category may have added filters.
        warnings.filterwarnings(*fields)  # type: ignore[arg-type]
