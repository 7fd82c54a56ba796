"""Selects the first methods of a search that each worker must repeat (journal/python-repeated-root.md).

A change inside the object of a library may be a cache or a real change. After a repetition both are right.
"""

import random
from collections.abc import Callable
from typing import Any

from . import _native
from ._changes import LocalChangeError, is_library_object
from ._definition import Definition, replace_header
from ._description import Describer
from ._errors import InputError
from ._forking import reseed_numpy_generator
from ._pickling import definition_names

REPEATABLE_METHOD_NAMES = ("make_root", "find_initial_solution")  # In the order of their calls.

Methods = dict[str, Any]


class ChangeRecorder:
    """Accepts the changes of the objects of libraries, and raises LocalChangeError for others."""

    def __init__(self) -> None:
        self.values: list[Any] = []

    def call_method(self, method: Callable[[], Any]) -> Any:
        try:
            return method()
        except LocalChangeError as error:
            if not all(change.is_in_library for change in error.changes):
                raise
            self.values += [change.changed_object for change in error.changes]
            return error.result

    def compute_digest(self) -> str:
        """Cover all objects so far, since the check of a method ignores those that have changed before."""
        names = dict.fromkeys(definition_names)
        digests = sorted(Describer(names).describe_value(value, "").compute_digest() for value in self.values)
        return _native.compute_fingerprint("".join(digests).encode()) if digests else ""

    def repeat_method(self, name: str, method: Callable[[], Any], expected_digest: str) -> Any:
        result = self.call_method(method)
        if self.compute_digest() != expected_digest:
            raise InputError(
                f"`{name}` changes an object of a library, and not in the same way in each process. Make "
                "that change in `__init__`. If the call only fills a cache, make it once in `__init__` too"
            )
        return result


def describe_library_changes(methods: Methods) -> dict[str, str]:
    """Call the methods, and return the digest after each."""
    random.seed()
    reseed_numpy_generator(True)
    recorder, digests = ChangeRecorder(), {}
    for name in filter(methods.__contains__, REPEATABLE_METHOD_NAMES):
        recorder.call_method(methods[name])
        digests[name] = recorder.compute_digest()
    return digests


def add_repeated_methods(
    definition: Definition, call_in_fork: Callable[[Callable[[Methods], Any]], Any]
) -> Definition:
    """`definition` has one search. Changes that differ between two calls would differ between workers."""
    has_library_object = any(is_library_object(value) for _, value in definition.objects)
    if definition.header["kind"] == "rounds" or not has_library_object:
        return definition
    digests = call_in_fork(describe_library_changes) or {}
    if not any(digests.values()):
        return definition
    texts, header = list(digests.values()), definition.header.copy()
    header["repeated_methods"] = dict(list(digests.items())[: texts.index(texts[-1]) + 1])
    is_repeatable = digests == call_in_fork(describe_library_changes)
    return replace_header(definition, header) if is_repeatable else definition
