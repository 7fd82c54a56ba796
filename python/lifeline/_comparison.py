"""Refuses a search that is another one on a node than in the caller (journal/caller-comparison.md).

A new process loads and describes the search. Then both solve the same subtrees, which reveals any state that
no pickle contains, if it affects those.
"""

import contextlib
import functools
import os
import pickle
import random
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

from ._changes import list_names_after_call, watch_results
from ._definition import Definition
from ._errors import InputError
from ._forking import (
    NODE_ENVIRONMENT,
    call_in_fork,
    exit_with_parent,
    keep_seeded_random_state,
    reseed_numpy_generator,
)
from ._loading import collect_methods, list_method_names, load_definition
from ._references import initial_objects, observe_cached_properties
from ._repetition import add_repeated_methods
from ._subtrees import (
    MAX_SELECTION_DURATION_S,
    TIMEOUT_S,
    Passing,
    RestoringSolver,
    Selection,
    SubtreeSolver,
    describe_sample,
    select_samples,
    solve_other_end,
    solve_prefix,
    solve_samples,
)
from ._summaries import Summary, get_number, is_different

# A random result seems to differ constantly with a probability below 10^-7.
REPETITION_COUNT = 13
MAX_COMPARED_SEARCH_COUNT = 8
HASH_SEED_COUNT = 12  # They all give a set of two elements one order with a probability of 1 in 4,096.
MISSING_STATE_ADVICE = (
    "The search depends on state that no pickle contains, such as a seeded random generator, what a call "
    "has stored inside a library, `globals()`, or the order of a set that a task builds. Make that state an "
    "attribute of the search, set it at the top level of a module of your own that the search imports, or "
    "use `sorted`. If the difference is harmless, pass compare_with_caller=False"
)
NODE_SOURCE = f"import sys; sys.path.insert(0, sys.argv[1]); import {__name__} as node; node.serve_caller()"

# The summary of each sample, in the caller and on the node.
Outcome = Sequence[list[Summary]]


class Difference(NamedTuple):
    sample_index: int
    path: str
    number: Any
    node_number: Any


def scatter_addresses(seed: int) -> list[bytes]:
    """Until the result is freed, new objects have other addresses, and so their sets have another order."""
    generator = random.Random(seed)
    blocks = [bytes(generator.randrange(1, 200)) for _ in range(20_000 if seed else 0)]
    return generator.sample(blocks, len(blocks) // 2)


def serve_caller() -> None:
    """Read the definition and describe it. Then call the function of each further request."""
    exit_with_parent()
    _blocks = scatter_addresses(int(os.environ["PYTHONHASHSEED"]))  # noqa: F841
    requests, replies = open(os.dup(0), "rb"), open(os.dup(1), "wb")
    for descriptor in (0, 1):
        os.dup2(2, descriptor)
    loaded = load_definition(*pickle.load(requests))
    reply = loaded.describe_search().texts
    while True:
        pickle.dump(reply, replies)
        replies.flush()
        index, solve = pickle.load(requests)
        methods = collect_methods(loaded.kind, loaded.searches[index], loaded.repeated_methods)
        reply = call_in_fork(lambda: solve(loaded.kind, methods), TIMEOUT_S)


@contextlib.contextmanager
def start_node(hash_seed: int = 0) -> Iterator["subprocess.Popen[bytes]"]:
    node = subprocess.Popen(
        [sys.executable, "-P", "-c", NODE_SOURCE, os.path.dirname(os.path.dirname(__file__))],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        env={**os.environ, **NODE_ENVIRONMENT, "PYTHONHASHSEED": str(hash_seed)},
        start_new_session=True,
    )
    try:
        yield node
    finally:
        node.kill()
        with contextlib.suppress(BrokenPipeError), node:  # It closes the pipes, and waits.
            pass


def select_search_indices(searches: list[Any]) -> list[int]:
    """Prefer the first of each class, and then spread the indices over the list."""
    first_indices = {type(search): index for index, search in reversed(list(enumerate(searches)))}
    step = (len(searches) - 1) / (MAX_COMPARED_SEARCH_COUNT - 1)
    spread_indices = [round(step * number) for number in reversed(range(MAX_COMPARED_SEARCH_COUNT))]
    return list(dict.fromkeys([*sorted(first_indices.values()), *spread_indices]))[:MAX_COMPARED_SEARCH_COUNT]


class Comparison:
    def __init__(self, definition: Definition, node: "subprocess.Popen[bytes]") -> None:
        self.definition, self.node, self.kind = definition, node, definition.header["kind"]
        self.caller_names = list_names_after_call()

    def send_request(self, request: Any) -> None:
        assert self.node.stdin is not None
        pickle.dump(request, self.node.stdin)
        self.node.stdin.flush()

    def send_definition(self) -> None:
        self.send_request((self.definition.data, self.definition.caller_files))

    def read_reply(self) -> Any:
        assert self.node.stdout is not None
        return pickle.load(self.node.stdout)

    def call_in_caller(self, search: Any, function: Callable[[dict[str, Any]], Any]) -> Any:
        """Return `function(methods)` from a fork, or None."""

        def add_objects_and_call() -> Any:
            restore_random_state()
            reseed_numpy_generator(self.definition.reseeds_numpy)
            initial_objects.add_search_objects(self.definition.objects)
            observe_cached_properties()
            return function(collect_methods(self.kind, search, self.definition.header["repeated_methods"]))

        restore_random_state = keep_seeded_random_state(self.definition.seeds_random)
        return call_in_fork(add_objects_and_call, TIMEOUT_S)

    def compare_description(self) -> None:
        if path := self.definition.description.find_difference(self.read_reply(), is_exact_only=True):
            raise InputError(
                f"`{path}` would differ on the nodes, which get the search as a pickle. A `__reduce__`, "
                "`__getstate__` or `__setstate__` loses a part of it, or the hash of a key has changed "
                "since its insertion. If the difference is harmless, pass compare_with_caller=False"
            )

    def select_samples(self, search: Any) -> Selection | None:
        def make_watch() -> Any:
            return watch_results(search, list_method_names(search), self.caller_names)

        selection: Selection | str | None = self.call_in_caller(
            search, lambda methods: select_samples(self.kind, methods, make_watch)
        )
        if isinstance(selection, str):
            raise InputError(selection)
        return selection

    def compare_samples(self, search: Any, index: int, samples: list[bytes]) -> None:
        def solve_after_root(methods: dict[str, Any]) -> list[Summary]:
            SubtreeSolver(self.kind, methods, None).make_root()  # Most workers do not call it.
            return solve_samples(self.kind, methods, samples)

        def solve_on_both_sides() -> Outcome:
            self.send_request((index, functools.partial(solve_samples, samples=samples)))
            summaries = self.call_in_caller(search, solve_after_root)
            return summaries or [], self.read_reply() or []

        if difference := find_difference(solve_on_both_sides):
            sample = samples[difference.sample_index]
            raise InputError(
                "the nodes would compute another result than this process: for the task "
                f"{self.call_in_caller(search, lambda _: describe_sample(sample))} and its descendants, "
                f"`{difference.path}` is {difference.number} here and {difference.node_number} on a node. "
                f"{MISSING_STATE_ADVICE}"
            )

    def compare_first_tasks(self, search: Any, index: int, task_count: int) -> None:
        """These include the root, and the children that the samples reach last."""
        solve = functools.partial(solve_other_end, task_count=task_count)

        def solve_on_both_sides() -> Outcome:
            self.send_request((index, solve))
            return self.call_in_caller(
                search, functools.partial(solve, self.kind)
            ) or [], self.read_reply() or []

        difference = find_difference(solve_on_both_sides)
        if difference and not self.depends_on_set_order(
            (index, solve), solve_on_both_sides()[1], difference.path
        ):
            raise InputError(
                f"the nodes would compute another result than this process: for the first {task_count} "
                f"tasks, `{difference.path}` is {difference.number} here and {difference.node_number} on a "
                f"node. {MISSING_STATE_ADVICE}"
            )

    def depends_on_set_order(self, request: Any, summaries: list[Summary], path: str) -> bool:
        """A pivot from a set gives other first tasks, and the same result."""
        for hash_seed in range(1, HASH_SEED_COUNT + 1):
            with start_node(hash_seed) as node:
                other = Comparison(self.definition, node)
                other.send_definition()
                other.read_reply()
                other.send_request(request)
                other_summaries = other.read_reply()
            if not summaries or not other_summaries or is_different(summaries[0], other_summaries[0], path):
                return True
        return False

    def compare_repetition(self, search: Any, task_count: int) -> None:
        def solve_twice(methods: dict[str, Any]) -> Any:
            return [solve_prefix(self.kind, methods, Passing.COPIED, task_count) for _ in range(2)]

        if difference := find_difference(lambda: self.call_in_caller(search, solve_twice) or [[], []]):
            raise InputError(
                f"the result depends on which tasks a worker has run before: for the first {task_count} "
                f"tasks, `{difference.path}` is {difference.number}, and {difference.node_number} when they "
                "are repeated. They change the search or a global variable, of which each worker has its "
                "own copy. Use `spawn_unique` or `get_key` for visited states, and a BranchAndBound or a "
                "MinimumRecord for the best value. If the difference is harmless, pass "
                "compare_with_caller=False"
            )

    def compare_passing(self, search: Any, selection: Selection) -> None:
        """Refuse a search that needs its children to share an object. Copies are right if it reuses one."""
        task_count = selection.task_count

        def solve_with(passing: Passing) -> list[Summary]:
            solve = functools.partial(solve_prefix, self.kind, passing=passing, task_count=task_count)
            return self.call_in_caller(search, solve) or []

        def solve_both_ways() -> Outcome:
            summaries = solve_with(Passing.MOVED)
            if selection.has_linked_arrays:
                return solve_with(Passing.RECURSIVE), summaries
            outcome = solve_with(Passing.SHARED), summaries
            if list_differences(outcome):
                recursive_summaries = solve_with(Passing.RECURSIVE)
                if not recursive_summaries or list_differences((outcome[0], recursive_summaries)):
                    return [], []
            return outcome

        if difference := find_difference(solve_both_ways):
            raise InputError(
                f"the result depends on the identity of an object in a task: for the first {task_count} "
                f"tasks, `{difference.path}` is {difference.number} in the plain recursion, and "
                f"{difference.node_number} with the copies that `spawn` and `yield` make. Only an unchanged "
                "object of the search or of a module is not copied. The copy of a view has no link to its "
                "array, and that of a NaN equals nothing. Compare by value, as by an `__eq__`, and let no "
                "tasks communicate through an object. If the changes are a cache, give the class a "
                "`__deepcopy__` that returns `self`. If the copies are right, pass compare_with_caller=False"
            )

    def compare_cached_values(self, search: Any, task_count: int) -> None:
        """Refuse a search whose children need the value of a `cached_property` as it was at their spawn.

        Scratch memory and a memo give the same result with that state, or else in the plain recursion.
        """

        def solve_with(passing: Passing) -> list[Summary]:
            solve = functools.partial(solve_prefix, self.kind, passing=passing, task_count=task_count)
            return self.call_in_caller(search, solve) or []

        def solve_both_ways() -> Outcome:
            restored_summaries = self.call_in_caller(
                search, lambda methods: RestoringSolver(self.kind, methods, task_count).solve_from_root()
            )
            outcome = restored_summaries or [], solve_with(Passing.COPIED)
            if list_differences(outcome) and list_differences((solve_with(Passing.RECURSIVE), outcome[1])):
                return outcome
            return [], []

        if difference := find_difference(solve_both_ways):
            raise InputError(
                "tasks change the value of a `functools.cached_property`, which their children share: for "
                f"the first {task_count} tasks, `{difference.path}` is {difference.node_number}, and would "
                f"be {difference.number} if each child had its own copy. Keep that state in a plain "
                "attribute, or in the task. If the difference is harmless, pass compare_with_caller=False"
            )

    def compare_search(self, search: Any, index: int, selection: Selection | None) -> None:
        if selection is None:
            return
        if selection.samples:
            self.compare_samples(search, index, selection.samples)
        if selection.duration_s < 2 * MAX_SELECTION_DURATION_S:
            self.compare_first_tasks(search, index, selection.task_count)
            if selection.has_object_tasks:
                self.compare_passing(search, selection)
            if selection.has_changed_cached_value:
                self.compare_cached_values(search, selection.task_count)
            if selection.has_changed_objects:
                self.compare_repetition(search, selection.task_count)


def make_compared_definition(searches: list[Any], make_definition: Callable[[], Definition]) -> Definition:
    """Raise InputError if the search or a result differs. The job itself reports any other failure."""
    with start_node() as node:  # Its interpreter starts while this process pickles the search.
        definition = make_definition()
        with contextlib.suppress(BrokenPipeError, EOFError):
            comparison = Comparison(definition, node)
            if len(searches) == 1:  # Instances may share the changed object.
                call_in_caller = functools.partial(comparison.call_in_caller, searches[0])
                definition = comparison.definition = add_repeated_methods(definition, call_in_caller)
            comparison.send_definition()
            for index in select_search_indices(searches):
                selection = comparison.select_samples(searches[index])
                if index == 0:  # The node has loaded the search meanwhile.
                    comparison.compare_description()
                comparison.compare_search(searches[index], index, selection)
    return definition


def list_differences(outcome: Outcome) -> list[tuple[int, str]]:
    """Return the index of the sample and the path of each."""
    return [
        (index, path)
        for index, (summary, node_summary) in enumerate(zip(*outcome))
        for path in summary | node_summary
        if is_different(summary, node_summary, path)
    ]


def find_difference(solve_on_both_sides: Callable[[], Outcome]) -> Difference | None:
    """Ignore each part of a result that varies on the first side, as a time or a random sum does."""
    outcome = solve_on_both_sides()
    differences = list_differences(outcome)
    for _ in range(REPETITION_COUNT - 1):
        if not differences:
            break
        summaries, node_summaries = solve_on_both_sides()
        differences = [
            (index, path)
            for index, path in differences
            if summaries and not is_different(summaries[index], outcome[0][index], path)
            if node_summaries and is_different(summaries[index], node_summaries[index], path)
        ]
    if not differences:
        return None
    index, path = differences[0]
    return Difference(index, path, *(get_number(summaries[index], path) for summaries in outcome))
