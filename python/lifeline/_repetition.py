"""Selects the first methods of a search that each worker must repeat (journal/python-repeated-root.md).

A change inside the object of a library may be a cache or a real change. After a repetition both are right.
"""

import random
from collections.abc import Callable
from typing import Any

from ._changes import LocalChangeError, is_library_object
from ._definition import Definition, replace_header
from ._description import Describer
from ._forking import reseed_numpy_generator
from ._pickling import definition_names

REPEATABLE_METHOD_NAMES = ("make_root", "find_initial_solution")  # In the order of their calls.

Methods = dict[str, Any]


def describe_library_changes(methods: Methods) -> dict[str, str]:
    """Call the methods. Return, for each, the digest of the objects that it or an earlier one has changed.

    Raise LocalChangeError for a change outside the objects of libraries.
    """
    random.seed()
    reseed_numpy_generator(True)
    values, digests = [], {}
    for name in filter(methods.__contains__, REPEATABLE_METHOD_NAMES):
        try:
            methods[name]()
        except LocalChangeError as error:
            if not all(change.is_in_library for change in error.changes):
                raise
            values += [change.changed_object for change in error.changes]
        description = Describer(dict.fromkeys(definition_names)).describe_value(values, "")
        digests[name] = description.compute_digest() if values else ""
    return digests


def add_repeated_methods(
    definition: Definition, call_in_fork: Callable[[Callable[[Methods], Any]], Any]
) -> Definition:
    """`definition` has one search. Changes that differ between two calls would differ between workers."""
    has_library_object = any(is_library_object(value) for _, value in definition.objects)
    if definition.header["kind"] == "rounds" or not has_library_object:
        return definition
    digests = call_in_fork(describe_library_changes) or {}
    if not any(digests.values()) or digests != call_in_fork(describe_library_changes):
        return definition
    names, texts = list(digests), list(digests.values())
    header = definition.header.copy()
    header["repeated_methods"] = names[: texts.index(texts[-1]) + 1]
    return replace_header(definition, header)
