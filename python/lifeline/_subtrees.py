"""Finds and solves small subtrees of a search, without the runtime.

The result of a complete subtree depends neither on the order of its tasks nor on how they branch.
"""

import collections
import contextlib
import enum
import itertools
import math
import sys
from collections.abc import Callable, Iterable
from types import NoneType
from typing import Any, NamedTuple

from . import _native
from ._cached_values import CachedState, capture_values, list_cached_values, restore_values
from ._changes import ChangeWatch, LocalChangeError, describe_lost_result
from ._description import Describer, is_flat
from ._forking import get_unqueued_time
from ._pickling import definition_names
from ._reduction import is_exact_array
from ._references import initial_objects
from ._summaries import ResultSummarizer, Summary
from ._tasks import decode_with_references, dump_task, load_task
from ._values import Maximum, Minimum

SELECTION_DURATION_S = 0.03
MAX_SELECTION_DURATION_S = 0.25  # While no subtree has a result, or few tasks have run.
TIMEOUT_S = 2.0  # Of each fork. A search with longer tasks starts that much later, and is not compared.
MIN_TASK_COUNT = 200
MAX_COMPARED_ARRAY_COUNT = 64  # Of one task.
MAX_PREFIX_TASK_COUNT = 2000
VERIFIED_TASK_COUNT = 8  # Of each type. So is each later one whose number is a power of 2.

Sample = bytes  # The pickled round, and the root of a subtree.
Child = tuple[Any, list[Any]]  # A task, and its references to initial objects.


class SelectionEnded(BaseException):
    pass


class Refusal(BaseException):
    """The user's code does not catch it."""


class SampleContext:
    """Shared objects refuse it, and it has no `finish`, since their outcomes depend on the timing."""

    def __init__(self, current_round: Any, add_child: Callable[[Any, bool], None]) -> None:
        self.round, self.add_child = current_round, add_child
        self.keys: set[str] | None = None  # Those of the children, if they are collected.
        self.summarizer = ResultSummarizer()

    def spawn(self, task: Any, /) -> None:
        self.add_child(task, False)

    def spawn_unique(self, key: Any, task: Any) -> None:
        if self.keys is not None:
            with contextlib.suppress(TypeError, ValueError):  # The job reports an invalid key.
                self.keys.add(_native.format_value(key))
        self.add_child(task, True)

    def spawn_if_better(self, key: Any, cost: float, task: Any) -> None:
        self.spawn_unique(key, task)

    def add(self, partial_result: Any, /) -> None:
        self.summarizer.add_result(partial_result)

    def emit(self, solution: Any) -> None:
        pass

    def has_solution_file(self) -> bool:
        return False

    should_split = is_leaving = has_solution_file

    def get_leave_deadline(self) -> None:
        return None

    def get_round(self) -> Any:
        return self.round


class SubtreeSolver:
    """`methods` is from `_loading.collect_methods`."""

    def __init__(self, kind: str, methods: dict[str, Any], current_round: Any) -> None:
        self.kind, self.methods = kind, methods
        self.context = SampleContext(current_round, self.add_child)
        self.children: list[Child] = []
        self.keyed_tasks: list[Child] = []  # They belong to no subtree, since any task may spawn them.
        self.is_maximized = kind.startswith("maximize")
        self.is_reversed = kind in ("search", "rounds") and not methods["preserves_spawn_order"]
        worst_value = 2**63 - 1 if kind.endswith("-int") else math.inf
        self.threshold = -worst_value if self.is_maximized else worst_value

    def make_root(self, is_copied: bool = True) -> Any:
        if self.kind != "rounds":
            return self.methods["make_root" if is_copied else "make_uncopied_root"]()
        self.context.round = self.methods["set_up"](self.context)
        return self.methods["make_root"](self.context.round)

    def add_child(self, task: Any, is_keyed: bool) -> None:
        (self.keyed_tasks if is_keyed else self.children).append(_native.copy_task(task))

    def solve_subtree(self, task: Any) -> Any:
        """Return the value of a Fold. The other results are in the context."""
        children: list[Child] = []
        self.children = children
        total = self.methods["get_initial_value"](task) if self.kind == "fold" else None
        self.expand_task(task)
        for child in children[::-1] if self.is_reversed else children:
            value = self.solve_subtree(_native.restore_task(*child))
            total = self.combine_values(task, total, value) if self.kind == "fold" else None
        return self.methods["finish_value"](task, total) if self.has_fold_method("finish_value") else total

    def has_fold_method(self, name: str) -> bool:
        return self.kind == "fold" and name in self.methods

    def combine_values(self, state: Any, total: Any, value: Any) -> Any:
        has_method = self.has_fold_method("combine_values")
        return self.methods["combine_values"](state, total, value) if has_method else total + value

    def expand_task(self, task: Any) -> None:
        """Add the result of `task`, and its children."""
        if self.kind in ("search", "rounds"):
            self.methods["execute"](task, self.context)
        elif self.kind == "fold" or self.visit_state(task):
            for child in self.make_children(task):
                has_key = self.kind != "fold" and "get_key" in self.methods
                key = self.methods["get_key"](child) if has_key else None
                self.context.spawn(child) if key is None else self.context.spawn_unique(key, child)

    def visit_state(self, state: Any) -> bool:
        """Return whether its children are needed."""
        if self.kind == "enumeration":
            self.context.add(self.methods["visit"](state))
        elif self.kind == "decision":
            if self.methods["is_solution"](state):
                self.context.add({"has_solution": Maximum(1)})
                return False
        elif self.is_pruned(state):
            return False
        elif (value := self.methods["get_value"](state)) is not None:
            self.add_solution(value)
        return True

    def is_pruned(self, state: Any) -> bool:
        bound = self.methods["get_bound"](state)
        return bool(bound <= self.threshold if self.is_maximized else bound >= self.threshold)

    def add_solution(self, value: Any) -> None:
        self.context.add({"optimum": (Maximum if self.is_maximized else Minimum)(value)})
        self.threshold = (max if self.is_maximized else min)(self.threshold, value)

    def make_children(self, state: Any) -> Iterable[Any]:
        arguments = (state, self.threshold) if self.methods["takes_threshold"] else (state,)
        children: Iterable[Any] | None = self.methods["make_children"](*arguments)
        return () if children is None else children


class TaskDescriber(Describer):
    def describe_leaf(self, value: Any) -> bytes | None:
        is_reference = id(value) in initial_objects.references and not _native.list_changed_objects([value])
        return (
            b"#%d" % id(value)
            if is_reference or id(value) in definition_names
            else super().describe_leaf(value)
        )


def has_linked_arrays(values: Iterable[Any]) -> bool:
    """Whether two of them are arrays with common elements, which their copies do not have."""
    arrays = [value for value in values if is_exact_array(value) and value.flags.writeable]
    pairs = itertools.combinations(arrays[:MAX_COMPARED_ARRAY_COUNT], 2)
    return any(sys.modules["numpy"].shares_memory(*pair) for pair in pairs)


def has_only_integers(task: Any) -> bool:
    """No code can tell such a task from its pickle, unlike one with a NaN or with a string as a marker."""
    parts = [task]
    for part in parts:
        parts.extend(part if type(part) is tuple else ())
    return all(type(part) in (tuple, int, bool, NoneType) for part in parts)


def verify_transfer(task: Any) -> list[Any]:
    """Return the objects in `task`."""
    describer = TaskDescriber()
    description = describer.describe_value(task, "task")
    moved_description = TaskDescriber().describe_value(load_task(dump_task(task)), "task")
    if path := description.find_difference(moved_description.texts, is_exact_only=True):
        raise Refusal(
            f"a copy of the task {repr(task)[:200]} differs from it in `{path}`. Tasks are copied as by "
            "`pickle`, so correct `__reduce__`, `__getstate__` or `__setstate__` of that class. If the "
            "difference is harmless, pass compare_with_caller=False"
        )
    return [value for _, value in describer.objects.values()]


class Selection(NamedTuple):
    samples: list[Sample]
    task_count: int
    duration_s: float
    has_object_tasks: bool
    has_changed_objects: bool
    has_linked_arrays: bool
    has_changed_cached_value: bool  # When a task with an object of the search was spawned.


class SubtreeSelector(SubtreeSolver):
    """Collects the largest subtrees that a depth-first search completes in a short time."""

    def __init__(self, kind: str, methods: dict[str, Any]) -> None:
        super().__init__(kind, methods, None)
        self.samples: list[Sample] = []
        self.failure_count = self.task_count = 0
        self.task_counts: collections.Counter[Any] = collections.Counter()  # By the types of the parts.
        self.has_object_tasks = self.has_linked_arrays = self.has_changed_cached_value = False
        self.deadline = get_unqueued_time() + 0.9 * TIMEOUT_S
        self.restart_clock()

    def restart_clock(self) -> None:
        self.start_time = self.step_time = get_unqueued_time()
        self.longest_step_s = 0.0

    def measure_duration(self) -> float:
        """Omit the longest task, which may have filled a cache or compiled a function for all others."""
        previous_time, self.step_time = self.step_time, get_unqueued_time()
        self.longest_step_s = max(self.longest_step_s, self.step_time - previous_time)
        return self.step_time - self.start_time - self.longest_step_s

    def add_child(self, task: Any, is_keyed: bool) -> None:
        super().add_child(task, is_keyed)
        self.has_object_tasks = self.has_object_tasks or not has_only_integers(task)
        if not is_flat([task]):
            parts = task if isinstance(task, tuple) else getattr(task, "__dict__", {}).values()
            self.task_counts[key := (type(task), frozenset(map(type, parts)))] += 1
            if self.task_counts[key] <= VERIFIED_TASK_COUNT or self.task_counts[key].bit_count() == 1:
                self.has_linked_arrays |= has_linked_arrays(verify_transfer(task))
                if (self.keyed_tasks if is_keyed else self.children)[-1][1]:
                    values = _native.list_changed_objects(list_cached_values())
                    self.has_changed_cached_value |= bool(values)

    def solve_subtree(self, task: Any) -> Any:
        summarizer = self.context.summarizer
        has_result = self.samples and (self.kind == "fold" or summarizer.sums or summarizer.ranked_values)
        is_sufficient = has_result and self.task_count >= MIN_TASK_COUNT
        duration_s = SELECTION_DURATION_S if is_sufficient else MAX_SELECTION_DURATION_S
        if self.measure_duration() > duration_s or self.step_time + self.longest_step_s > self.deadline:
            raise SelectionEnded
        self.task_count += 1
        sample = dump_task((self.context.round, task))
        sample_count, failure_count = len(self.samples), self.failure_count
        try:
            value = super().solve_subtree(task)
        except Exception:
            self.failure_count += 1
            return None
        if self.failure_count == failure_count:
            self.samples[sample_count:] = [sample]
        return value

    def add_solution(self, value: Any) -> None:
        """Keep the threshold, with which a subtree would be smaller here than on its own."""
        self.context.add(Minimum(value))


def select_samples(
    kind: str, methods: dict[str, Any], make_watch: Callable[[], ChangeWatch]
) -> Selection | str:
    """Return the text of a refusal if the search needs one."""
    selector = SubtreeSelector(kind, methods)
    try:
        selector.add_child(selector.make_root(is_copied=False), True)
        watch = make_watch()
        selector.restart_clock()
        with contextlib.suppress(SelectionEnded):
            while selector.keyed_tasks:
                selector.solve_subtree(_native.restore_task(*selector.keyed_tasks.pop()))
    except (Refusal, LocalChangeError) as error:
        return str(error)
    duration_s = selector.measure_duration()
    if change := next(watch.list_changes(), None):
        return describe_lost_result(change)
    has_changed_objects = bool(_native.list_changed_objects(list(initial_objects.objects.values())))
    flags = selector.has_object_tasks, has_changed_objects, selector.has_linked_arrays
    return Selection(
        selector.samples, selector.task_count, duration_s, *flags, selector.has_changed_cached_value
    )


def describe_sample(sample: Sample) -> str:
    return repr(load_task(sample)[1])[:200]


def solve_samples(kind: str, methods: dict[str, Any], samples: list[Sample]) -> list[Summary]:
    summaries = []
    for sample in samples:
        current_round, task = load_task(sample)
        solver = SubtreeSolver(kind, methods, current_round)
        solver.context.add(solver.solve_subtree(task))
        summaries.append(solver.context.summarizer.finish_summary())
    return summaries


class Passing(enum.Enum):
    """How a child gets its task."""

    COPIED = enum.auto()  # As on a node.
    MOVED = enum.auto()  # As after a steal, which also replaces the immutable parts.
    SHARED = enum.auto()  # It gets the parent's object, after the parent has ended.
    RECURSIVE = enum.auto()  # It gets the parent's object, and runs at once.


class CapturedTask(NamedTuple):
    child: Child
    cached_state: CachedState


class PrefixSolver(SubtreeSolver):
    """Runs the first `task_count` tasks in the order of the plain recursion."""

    def __init__(self, kind: str, methods: dict[str, Any], passing: Passing, task_count: int) -> None:
        super().__init__(kind, methods, None)
        self.passing, self.remaining_count = passing, min(task_count, MAX_PREFIX_TASK_COUNT)
        self.child_step, self.child_count, self.omitted_count = 1, 0, 0

    def add_child(self, task: Any, is_keyed: bool) -> None:
        self.child_count += 1
        if self.passing is Passing.RECURSIVE:
            self.solve_subtree(task)
        elif self.passing is Passing.MOVED:
            self.children.append(decode_with_references(dump_task(task)))
        else:
            self.children.append(_native.copy_task(task) if self.passing is Passing.COPIED else (task, []))

    def solve_subtree(self, task: Any) -> None:
        if self.remaining_count == 0:
            self.omitted_count += 1
        else:
            self.remaining_count -= 1
            children: list[Child] = []
            self.children = children
            if self.kind == "fold":
                self.context.add(self.methods["get_initial_value"](task))
            self.expand_task(task)
            for child in children[:: self.child_step]:
                self.solve_subtree(_native.restore_task(*child))

    def add_solution(self, value: Any) -> None:
        """Keep the threshold, which `make_children` would get at other times."""
        self.context.add({"values": {value: 1}})

    def solve_from_root(self) -> list[Summary]:
        sys.setrecursionlimit(max(sys.getrecursionlimit(), 10 * MAX_PREFIX_TASK_COUNT))
        self.solve_subtree(self.make_root(self.passing in (Passing.COPIED, Passing.MOVED)))
        # Two different trees may have the same sum over their first tasks, as when each adds 1.
        return [self.context.summarizer.finish_summary() | {"omitted_task_count": (self.omitted_count, 0)}]


def solve_prefix(kind: str, methods: dict[str, Any], passing: Passing, task_count: int) -> list[Summary]:
    return PrefixSolver(kind, methods, passing, task_count).solve_from_root()


class RestoringSolver(PrefixSolver):
    """Starts each task with the cached values as they were when it was spawned."""

    def __init__(self, kind: str, methods: dict[str, Any], task_count: int) -> None:
        super().__init__(kind, methods, Passing.COPIED, task_count)

    def add_child(self, task: Any, is_keyed: bool) -> None:
        self.child_count += 1
        cached_state = capture_values(list_cached_values())
        self.children.append((CapturedTask(_native.copy_task(task), cached_state), []))

    def solve_subtree(self, task: Any) -> None:
        if type(task) is CapturedTask:
            restore_values(task.cached_state)
            task = _native.restore_task(*task.child)
        super().solve_subtree(task)


def solve_other_end(kind: str, methods: dict[str, Any], task_count: int) -> list[Summary]:
    """Take the children in the opposite order of the selection. The summary counts them and their keys."""
    solver = PrefixSolver(kind, methods, Passing.COPIED, task_count)
    solver.child_step = 1 if solver.is_reversed else -1
    solver.context.keys = keys = set[str]()
    (summary,) = solver.solve_from_root()
    return [summary | {"child_count": (solver.child_count, 0), "distinct_key_count": (len(keys), 0)}]
