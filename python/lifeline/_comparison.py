"""Refuses a search that gives other results on a node than in the caller (journal/caller-comparison.md).

That reveals any state that no pickle contains, if it affects the subtrees that both solve.
"""

import contextlib
import os
import pickle
import subprocess
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from ._definition import Definition
from ._errors import InputError
from ._forking import NODE_ENVIRONMENT, call_in_fork, exit_with_parent
from ._loading import collect_methods, load_definition
from ._pickling import add_search_objects
from ._references import initial_objects
from ._subtrees import ReusedBufferError, describe_sample, select_samples, solve_samples
from ._summaries import Summary, get_number, is_different

TIMEOUT_S = 2.0  # Of each fork. A search with longer tasks starts that much later, and is not compared.
# A result with two random outcomes seems to differ constantly with a probability below 10^-7.
REPETITION_COUNT = 13
NODE_SOURCE = f"import sys; sys.path.insert(0, sys.argv[1]); import {__name__} as node; node.serve_caller()"

# The summary of each sample, in the caller and on the node.
Outcome = tuple[list[Summary], list[Summary]]


class Difference(NamedTuple):
    sample_index: int
    path: str
    number: Any
    node_number: Any


def serve_caller() -> None:
    """Read the definition and the samples, and solve those once for each further byte of the input."""
    exit_with_parent()
    requests, replies = open(os.dup(0), "rb"), open(os.dup(1), "wb")
    for descriptor in (0, 1):
        os.dup2(2, descriptor)
    definition, samples = pickle.load(requests)
    kind, searches = load_definition(definition)
    methods = collect_methods(kind, searches[0])
    while requests.read(1):
        pickle.dump(call_in_fork(lambda: solve_samples(kind, methods, samples), TIMEOUT_S), replies)
        replies.flush()


def start_node() -> "subprocess.Popen[bytes]":
    return subprocess.Popen(
        [sys.executable, "-P", "-c", NODE_SOURCE, os.path.dirname(os.path.dirname(__file__))],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        env={**os.environ, **NODE_ENVIRONMENT},
        start_new_session=True,
    )


def compare_with_node(search: object, definition: Definition) -> None:
    """Raise InputError if a result differs. The job itself reports any other failure."""
    kind = definition.header["kind"]

    def call_in_caller(function: Callable[[], Any]) -> Any:
        def add_objects_and_call() -> Any:
            initial_objects.user_module_names.update(definition.header["variables"])
            add_search_objects(definition.objects)
            return function()

        return call_in_fork(add_objects_and_call, TIMEOUT_S)

    def solve_on_both_sides() -> Outcome:
        assert node.stdin is not None and node.stdout is not None
        node.stdin.write(b"\n")
        node.stdin.flush()
        summaries = call_in_caller(lambda: solve_samples(kind, collect_methods(kind, search), samples))
        return summaries or [], (summaries and pickle.load(node.stdout)) or []

    with contextlib.suppress(BrokenPipeError, EOFError), start_node() as node:
        try:
            samples = call_in_caller(lambda: select_samples(kind, collect_methods(kind, search)))
            if isinstance(samples, ReusedBufferError):
                raise InputError(str(samples))
            if samples:
                pickle.dump((definition.data, samples), node.stdin)  # type: ignore[arg-type]
                if difference := find_difference(solve_on_both_sides):
                    sample = samples[difference.sample_index]
                    raise make_refusal(call_in_caller(lambda: describe_sample(sample)), difference)
        finally:
            node.kill()


def find_difference(solve_on_both_sides: Callable[[], Outcome]) -> Difference | None:
    """Ignore each part of a result that also differs between repetitions, as a time or a random sum does."""
    outcome = solve_on_both_sides()
    differences = [
        (index, path)
        for index, (summary, node_summary) in enumerate(zip(*outcome))
        for path in summary | node_summary
        if is_different(summary, node_summary, path)
    ]
    for _ in range(REPETITION_COUNT - 1):
        if not differences:
            break
        repetition = solve_on_both_sides()
        differences = [
            (index, path)
            for index, path in differences
            if all(
                summaries and not is_different(summaries[index], first_summaries[index], path)
                for summaries, first_summaries in zip(repetition, outcome)
            )
        ]
    if not differences:
        return None
    index, path = differences[0]
    return Difference(index, path, *(get_number(summaries[index], path) for summaries in outcome))


def make_refusal(task_description: str, difference: Difference) -> InputError:
    return InputError(
        f"the nodes would compute another result than this process: for the task {task_description} and its "
        f"descendants, `{difference.path}` is {difference.number} here and {difference.node_number} on a "
        "node. The search depends on state that no pickle contains, such as what a call has stored inside a "
        "library, `globals()`, or the order of a set that a task builds. Make that state an attribute of the "
        "search, set it at the top level of a module of your own that the search imports, or use `sorted`. "
        "If the difference is harmless, pass compare_with_caller=False"
    )
