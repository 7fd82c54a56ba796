"""The oracle: a replacement for the package `lifeline` that solves a search by recursion in one process.

It shares no code with the package, and copies no task and no search. A script imports it as `lifeline`.
"""

import copy
import inspect
import operator
import time
from collections.abc import Iterator
from dataclasses import dataclass
from types import SimpleNamespace
from typing import Any

time.sleep = lambda duration_s: None  # Tasks sleep only so that workers steal them.


@dataclass
class Minimum:
    item: Any


@dataclass
class Maximum:
    item: Any


@dataclass
class TopK:
    count: int
    item: Any
    least: bool = False


def convert_number(number: Any) -> Any:
    """Replace fixed-width numbers by Python's, whose sums do not overflow."""
    if not hasattr(number, "dtype"):
        return number
    return number.astype(object) if number.ndim else number.item()


def combine_addends(addends: list[Any]) -> Any:
    first = addends[0] if addends else 0
    if isinstance(first, dict):
        keys = {key for addend in addends for key in addend}
        return {key: combine_addends([addend[key] for addend in addends if key in addend]) for key in keys}
    if isinstance(first, list | tuple):
        return tuple(combine_addends(list(column)) for column in zip(*addends, strict=True))
    if isinstance(first, set | frozenset):
        return set().union(*addends)
    if isinstance(first, Minimum):
        return min(addend.item for addend in addends)
    if isinstance(first, Maximum):
        return max(addend.item for addend in addends)
    if isinstance(first, TopK):
        return sorted((addend.item for addend in addends), reverse=not first.least)[: first.count]
    return sum(map(convert_number, addends))


class Context:
    def __init__(self, search: Any) -> None:
        self.search = search
        self.workers = [search.make_worker()] if hasattr(search, "make_worker") else []
        self.accumulators: dict[str, list[Any]] = {}
        self.addends: list[Any] = []
        self.keys: set[Any] = set()
        self.round: Any = None

    def add(self, addend: Any) -> None:
        self.addends.append(copy.deepcopy(addend))

    def spawn(self, task: Any) -> None:
        self.search.execute(task, *self.workers, self)

    def spawn_unique(self, key: Any, task: Any) -> None:
        if key not in self.keys:
            self.keys.add(key)
            self.spawn(task)

    def get_round(self) -> Any:
        return self.round


@dataclass
class Accumulator:
    name: str

    def add(self, context: Context, addend: Any) -> None:
        context.accumulators.setdefault(self.name, []).append(copy.deepcopy(addend))

    def read(self, context: Context) -> Any:
        return combine_addends(context.accumulators.get(self.name, []))


class Search:
    def _solve(self: Any, options: dict[str, Any]) -> Any:
        context = Context(self)
        context.round = self.set_up(context) if hasattr(self, "set_up") else None
        while True:
            context.addends, context.keys = [], set()
            context.spawn(self.make_root())
            result = combine_addends(context.addends)
            if not hasattr(self, "set_up_next_round"):
                break
            context.round = self.set_up_next_round(context.round, result, context)
            if context.round is None:
                break
        if not hasattr(self, "report"):
            return result
        return self.report(*(result, context)[: len(inspect.signature(self.report).parameters)])


def iterate_states(search: Any, state: Any, keys: set[Any]) -> Iterator[Any]:
    if hasattr(search, "get_key"):
        if search.get_key(state) in keys:
            return
        keys.add(search.get_key(state))
    yield state
    for child in search.make_children(state) or ():
        yield from iterate_states(search, child, keys)


class Enumeration:
    def _solve(self: Any, options: dict[str, Any]) -> Any:
        if hasattr(self, "make_worker"):
            self.make_worker()
        states = iterate_states(self, self.make_root(), set())
        addends = [copy.deepcopy(self.visit(state)) for state in states]
        return combine_addends([addend for addend in addends if addend is not None])


class Fold:
    def combine_values(self, state: Any, total: Any, value: Any) -> Any:
        return total + value

    def finish_value(self, state: Any, total: Any) -> Any:
        return total

    def _compute_value(self: Any, state: Any) -> Any:
        total = self.get_initial_value(state)
        for value in [self._compute_value(child) for child in self.make_children(state) or ()]:
            total = self.combine_values(state, total, value)
        return self.finish_value(state, total)

    def _solve(self: Any, options: dict[str, Any]) -> Any:
        return self._compute_value(self.make_root())


class Decision:
    def _solve(self: Any, options: dict[str, Any]) -> Any:
        for state in iterate_states(self, self.make_root(), set()):
            if self.is_solution(state):
                return SimpleNamespace(is_found=True, witness=self.get_witness(state))
        return SimpleNamespace(is_found=False, witness=None)


class BranchAndBound:
    goal = "minimize"

    def _solve(self: Any, options: dict[str, Any]) -> Any:
        solutions = [
            SimpleNamespace(value=value, witness=copy.deepcopy(self.get_witness(state)))
            for state in iterate_states(self, self.make_root(), set())
            if (value := self.get_value(state)) is not None
        ]
        solutions.sort(key=operator.attrgetter("value"), reverse=self.goal == "maximize")
        del solutions[options.get("best", 1):]
        return SimpleNamespace(optimum=solutions[0].value, witness=solutions[0].witness, solutions=solutions)


def run(search: Any, **options: Any) -> SimpleNamespace:
    if isinstance(search, list):
        result = SimpleNamespace(instances=[run(instance, **options) for instance in search])
    else:
        result = search._solve(options)
    return SimpleNamespace(state="finished", result=result)


class Job:
    document: SimpleNamespace

    def __init__(self, job_dir: str) -> None:
        pass

    def wait(self) -> SimpleNamespace:
        return self.document


def submit(search: Any, *, job_dir: str, **options: Any) -> Job:
    Job.document = run(search, **options)
    return Job(job_dir)
