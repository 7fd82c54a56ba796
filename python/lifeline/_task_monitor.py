"""Checks what all tasks of a worker have done to its search, before their results leave that worker."""

import sys
from collections.abc import Callable
from typing import Any

from . import _native, _unavailable
from ._changes import ChangeWatch, describe_lost_result, watch_results
from ._description import Describer
from ._errors import InputError
from ._identity_tests import find_identity_test
from ._loaded_files import loaded_files
from ._pickling import definition_names


def describe_object(value: Any, search: Any) -> str:
    describer = Describer(dict.fromkeys(definition_names))
    description = describer.describe_value(search, "search")
    if id(value) not in describer.objects:
        return f"a {type(value).__name__} of a module or of a `functools.cached_property`"
    return f"`{description.format_path(describer.objects[id(value)][0])}`"


class TaskMonitor:
    """A refusal waits for verify_tasks(), since user code could catch an exception."""

    def __init__(self) -> None:
        self.caller_names: frozenset[str] | None = None  # None with `compare_with_caller=False`.
        self.search: Any = None
        self.method_names: tuple[str, ...] = ()
        self.watch: ChangeWatch | None = None
        self.copied_objects: dict[type, dict[int, Any]] = {}  # By type and by id.
        self.module_count = 0
        self.refusal: str | None = None

    def select_search(self, search: Any, method_names: tuple[str, ...]) -> None:
        if self.caller_names is not None:
            self.search, self.method_names = search, method_names
            self.watch = watch_results(search, method_names, self.caller_names)

    def exclude_changes(self, method: Callable[..., Any]) -> Callable[..., Any]:
        """Wrap a method that is no task."""

        def call_method(*arguments: Any) -> Any:
            self.check_results()
            try:
                return method(*arguments)
            finally:
                self.watch = self.watch and ChangeWatch(self.search, self.watch.watched)

        return call_method

    def check_search(self) -> None:
        if self.search is not None:
            self.check_results()
            self.check_copies()

    def check_results(self) -> None:
        if self.watch and self.watch.watched.names and (change := next(self.watch.list_changes(), None)):
            self.refusal = self.refusal or describe_lost_result(change)

    def check_copies(self) -> None:
        """Repeat it after new copies, and after an import, which may have added code."""
        new_objects = _native.take_copied_objects()
        for value in new_objects:
            self.copied_objects.setdefault(type(value), {})[id(value)] = value
        if not self.copied_objects or (not new_objects and self.module_count == len(sys.modules)):
            return
        self.module_count = len(sys.modules)
        if test := find_identity_test(self.search, self.method_names, self.copied_objects):
            self.refusal = self.refusal or (
                "the result depends on the identity of an object in a task, unless the `is` or `id` in line "
                f"{test.line_number} of `{test.function_name}` concerns other objects: a task has got a copy "
                f"of {describe_object(test.copied_object, self.search)}, which has changed or belongs to a "
                "`functools.cached_property`. Compare with `==`. If the changes are a cache, give the class "
                "a `__deepcopy__` that returns `self`. If the copies are right, pass "
                "compare_with_caller=False"
            )


task_monitor = TaskMonitor()


def verify_tasks() -> None:
    """Raise InputError if the results of the tasks so far may be wrong."""
    task_monitor.check_search()
    loaded_files.record_new_libraries()
    if refusal := task_monitor.refusal or loaded_files.refusal or next(iter(_unavailable.refusals), None):
        raise InputError(refusal)
