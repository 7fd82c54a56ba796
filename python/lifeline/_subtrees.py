"""Finds and solves small subtrees of a search, without the runtime.

The result of a complete subtree depends neither on the order of its tasks nor on how they branch.
"""

import math
from collections.abc import Iterable
from typing import Any

from ._forking import get_unqueued_time
from ._references import SCALAR_TYPES
from ._summaries import ResultSummarizer, Summary
from ._tasks import dump_task, load_task
from ._values import Maximum, Minimum, is_numpy_instance

SELECTION_DURATION_S = 0.03
MAX_SELECTION_DURATION_S = 0.25  # While no subtree has a result, or few tasks have run.
MIN_TASK_COUNT = 200

Sample = bytes  # The pickled round, and the root of a subtree.


class SelectionEnded(BaseException):
    pass


class ReusedBufferError(BaseException):
    pass


class BufferTracker:
    """Finds a list, set or array that one parent passes to two children, and changes in between."""

    def __init__(self) -> None:
        self.buffers: dict[int, tuple[Any, Any]] = {}  # By id, with a copy of its contents.

    def add_child(self, child: Any) -> None:
        parts = child if isinstance(child, tuple) else getattr(child, "__dict__", {}).values()
        for part in (child, *parts):
            if is_numpy_instance(part, "ndarray"):
                contents = part.tobytes()
            elif type(part) in (list, set, bytearray):
                contents = [element if type(element) in SCALAR_TYPES else id(element) for element in part]
            else:
                continue
            if self.buffers.setdefault(id(part), (part, contents))[1] != contents:
                raise ReusedBufferError(
                    f"a task or `make_children` has changed the {type(part).__name__} {repr(part)[:200]} "
                    "after passing it to one child, and has passed it to another. Both would get its last "
                    "contents, so pass a copy to each. If that is intended, pass compare_with_caller=False"
                )


class SampleContext:
    """Shared objects refuse it, and it has no `finish`, since their outcomes depend on the timing."""

    def __init__(self, current_round: Any) -> None:
        self.round = current_round
        self.summarizer = ResultSummarizer()
        self.children: list[Any] = []
        self.buffer_tracker = BufferTracker()
        self.keyed_tasks: list[Any] = []  # They belong to no subtree, since any task may spawn them.

    def spawn(self, task: Any, /) -> None:
        self.buffer_tracker.add_child(task)
        self.children.append(task)

    def spawn_unique(self, key: Any, task: Any) -> None:
        self.keyed_tasks.append(task)

    def spawn_if_better(self, key: Any, cost: float, task: Any) -> None:
        self.keyed_tasks.append(task)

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
        self.context = SampleContext(current_round)
        self.is_maximized = kind.startswith("maximize")
        worst_value = 2**63 - 1 if kind.endswith("-int") else math.inf
        self.threshold = -worst_value if self.is_maximized else worst_value

    def solve_subtree(self, task: Any) -> Any:
        """Return the value of a Fold. The other results are in the context."""
        if self.kind == "fold":
            return self.fold_children(task)
        for child in self.expand_task(task):
            self.solve_subtree(child)
        return None

    def fold_children(self, state: Any) -> Any:
        combine_values = self.methods.get("combine_values", lambda _, total, value: total + value)
        total = self.methods["get_initial_value"](state)
        for child in self.make_children(state):
            total = combine_values(state, total, self.solve_subtree(child))
        return self.methods["finish_value"](state, total) if "finish_value" in self.methods else total

    def expand_task(self, task: Any) -> Iterable[Any]:
        """Add the result of `task`, and return its children."""
        if self.kind in ("search", "rounds"):
            self.context.children, self.context.buffer_tracker = [], BufferTracker()
            self.methods["execute"](task, self.context)
            return self.context.children[:: 1 if self.methods["preserves_spawn_order"] else -1]
        if self.kind == "enumeration":
            self.context.add(self.methods["visit"](task))
        elif self.kind == "decision":
            if self.methods["is_solution"](task):
                self.context.add({"has_solution": Maximum(1)})
                return ()
        elif self.is_pruned(task):
            return ()
        elif (value := self.methods["get_value"](task)) is not None:
            self.add_solution(value)
        return self.remove_keyed_states(self.make_children(task))

    def is_pruned(self, state: Any) -> bool:
        bound = self.methods["get_bound"](state)
        return bool(bound <= self.threshold if self.is_maximized else bound >= self.threshold)

    def add_solution(self, value: Any) -> None:
        self.context.add({"optimum": (Maximum if self.is_maximized else Minimum)(value)})
        self.threshold = (max if self.is_maximized else min)(self.threshold, value)

    def make_children(self, state: Any) -> list[Any]:
        arguments = (state, self.threshold) if self.methods["takes_threshold"] else (state,)
        children = self.methods["make_children"](*arguments)
        self.context.children, self.context.buffer_tracker = [], BufferTracker()
        for child in () if children is None else children:
            self.context.spawn(child)
        return self.context.children

    def remove_keyed_states(self, states: list[Any]) -> list[Any]:
        get_key = self.methods.get("get_key", lambda _: None)
        children: list[Any] = []
        for state in states:
            (children if get_key(state) is None else self.context.keyed_tasks).append(state)
        return children


class SubtreeSelector(SubtreeSolver):
    """Collects the largest subtrees that a depth-first search completes in a short time."""

    def __init__(self, kind: str, methods: dict[str, Any], current_round: Any) -> None:
        super().__init__(kind, methods, current_round)
        self.samples: list[Sample] = []
        self.failure_count = self.task_count = 0
        self.start_time = get_unqueued_time()

    def solve_subtree(self, task: Any) -> Any:
        summarizer = self.context.summarizer
        has_result = self.samples and (self.kind == "fold" or summarizer.sums or summarizer.ranked_values)
        self.task_count += 1
        is_sufficient = has_result and self.task_count > MIN_TASK_COUNT
        duration_s = SELECTION_DURATION_S if is_sufficient else MAX_SELECTION_DURATION_S
        if get_unqueued_time() - self.start_time > duration_s:
            raise SelectionEnded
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


def select_samples(kind: str, methods: dict[str, Any]) -> list[Sample] | ReusedBufferError:
    rounds = [methods["set_up"](SampleContext(None))] if kind == "rounds" else []
    root = methods["make_root"](*rounds)
    selector = SubtreeSelector(kind, methods, rounds[0] if rounds else None)
    selector.context.keyed_tasks.append(root)
    try:
        while selector.context.keyed_tasks:
            selector.solve_subtree(selector.context.keyed_tasks.pop())
    except SelectionEnded:
        pass
    except ReusedBufferError as error:
        return error
    return selector.samples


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
