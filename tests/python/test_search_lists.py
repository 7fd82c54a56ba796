"""A list of searches is one job with `--instances`."""

import array
import collections
import functools
import json
import math
import os
import time

import numpy
import pytest

import lifeline
from n_queens import Queens


class WeightedLeaves(lifeline.Search):
    """Its worker has the weight, so the methods or the worker of another instance give another sum."""

    def __init__(self, depth, weight):
        self.depth, self.weight = depth, weight

    def make_root(self):
        return 0

    def make_worker(self):
        return self.weight

    def execute(self, level, weight, context):
        if level < self.depth:
            context.spawn(level + 1)
            context.spawn(level + 1)
        else:
            time.sleep(0.0005)
            context.add(1000 // weight)

    def report(self, result):
        return self.weight, result


class ShiftedLeaves(lifeline.BranchAndBound):
    def __init__(self, depth, offset):
        self.depth, self.offset = depth, offset

    def make_root(self):
        return 1

    def make_children(self, state):
        time.sleep(0.0005)
        return [2 * state + 1, 2 * state] if state < 2**self.depth else []

    def get_value(self, state):
        return self.offset + state if state >= 2**self.depth else None

    def get_bound(self, state):
        return self.offset


def list_results(document):
    return [instance.result for instance in document.result.instances]


def test_each_search_has_its_result_and_its_line(tmp_path):
    searches = [Queens(size) for size in (4, 9, 6)]
    document = lifeline.run(searches, nodes=2, workers=2, job_dir=tmp_path)
    assert list_results(document) == [2, 352, 4]
    lines = [json.loads(line) for line in (tmp_path / "instances.jsonl").read_text().splitlines()]
    assert sorted(lines, key=lambda line: line["index"]) == document.result.instances
    assert lifeline.run(searches, job_dir=tmp_path) == document
    with pytest.raises(lifeline.InputError, match="other data"):
        lifeline.run(searches[::-1], job_dir=tmp_path)


def test_workers_alternate_between_searches_and_one_fails_alone():
    problems = [(10, 1), (9, 2), (8, 0), (10, 5)]
    document = lifeline.run([WeightedLeaves(*problem) for problem in problems], nodes=2, workers=3)
    failed = document.result.instances.pop(2)
    assert failed.state == "failed" and "ZeroDivisionError" in failed.error
    assert [list(result) for result in list_results(document)] == [[1, 1024000], [2, 256000], [5, 204800]]


def test_each_branch_and_bound_has_its_incumbent_and_the_options():
    searches = [ShiftedLeaves(9, -10_000), ShiftedLeaves(10, 0), ShiftedLeaves(0, -math.inf)]
    results = list_results(lifeline.run(searches, nodes=2, workers=2, best=2))
    assert [[solution.value for solution in result.solutions] for result in results] == [
        [512 - 10_000, 513 - 10_000],
        [1024, 1025],
        [-math.inf],
    ]


def test_list_of_solvers():
    solvers = [lifeline.Knapsack([3, 4, 5], [2, 3, 4], capacity) for capacity in (4, 5, 9)]
    assert [result.optimum for result in list_results(lifeline.run(solvers, workers=2))] == [5, 7, 12]


@pytest.mark.parametrize("searches", [[], [Queens(4), ShiftedLeaves(1, 0)]])
def test_list_needs_one_kind(searches):
    with pytest.raises(ValueError, match="one kind"):
        lifeline.run(searches)


def test_rounds_are_refused():
    class Rounds(Queens):
        def set_up(self, context):
            return 0

    with pytest.raises(lifeline.InputError, match="rounds or set-up code"):
        lifeline.run([Rounds(4)])


class ConfiguredLeaves(lifeline.Enumeration):
    """The environment stands for a library with a setting."""

    def __init__(self, weight):
        self.weight = weight

    def make_worker(self):
        os.environ["LEAF_WEIGHT"] = str(self.weight)

    def make_root(self):
        return 0

    def make_children(self, level):
        return [level + 1] * 2 if level < 8 else []

    def visit(self, level):
        time.sleep(0.0005 * (level == 8))
        return int(os.environ["LEAF_WEIGHT"]) * (level == 8)


def test_tasks_have_the_settings_of_their_own_make_worker():
    """A worker that returns to an instance after a steal has meanwhile called that of another one."""
    weights = range(1, 25)
    instances = lifeline.run(list(map(ConfiguredLeaves, weights)), nodes=2, workers=3).result.instances
    assert [instance.result for instance in instances] == [256 * weight for weight in weights]


class Spins:
    def __init__(self, count):
        self.values = [1] * count


class ReducedSpins(Spins):
    def __init__(self, values):
        self.values = list(values)

    def __reduce__(self):
        return ReducedSpins, (tuple(self.values),)


class Flips(lifeline.Search):
    """Sums the magnetization over all ways to flip up to `flip_count` spins. Its tasks undo no flip."""

    def __init__(self, start, flip_count):
        self.start, self.flip_count = start, flip_count

    def make_root(self):
        return self.start, 0, self.flip_count

    def execute(self, task, context):
        holder, site, flip_count = task
        spins = holder.values if isinstance(holder, Spins) else holder
        if site == 6:
            return context.add(int(sum(spins[index] for index in range(6))))
        context.spawn((holder, site + 1, flip_count))
        if flip_count:
            spins[site] *= -1
            if isinstance(holder, Spins):
                holder.values = list(spins)
            context.spawn((holder, site + 1, flip_count - 1))


@pytest.mark.parametrize(
    "start",
    [
        [1] * 6,
        dict.fromkeys(range(6), 1),
        numpy.ones(6),
        Spins(6),
        ReducedSpins([1] * 6),
        array.array("i", [1] * 6),
        collections.deque([1] * 6),
        collections.Counter(range(6)),
        collections.defaultdict(int, dict.fromkeys(range(6), 1)),
    ],
    ids=lambda start: type(start).__name__,
)
def test_instances_may_share_a_root_that_their_tasks_change(start):
    instances = lifeline.run([Flips(start, count) for count in (1, 2, 3, 1)], workers=1).result.instances
    assert [instance.result for instance in instances] == [30, 60, 60, 30]


class AppendedWeights(lifeline.Search):
    """`make_worker` appends to a list of its search, and configures a model that all instances share."""

    def __init__(self, model, weight):
        self.model, self.weight, self.weights = model, weight, []

    def make_worker(self):
        self.weights.append(self.weight)
        self.model.values = self.weight

    def make_root(self):
        return self.model, 0

    def execute(self, task, worker, context):
        model, level = task
        time.sleep(0.0005 * (level == 8))
        context.add((sum(self.weights) + model.values) * (level == 8))
        for _ in range(2 * (level < 8)):
            context.spawn((model, level + 1))


def test_further_call_of_make_worker_accumulates_no_change():
    model, weights = Spins(0), range(1, 25)
    searches = [AppendedWeights(model, weight) for weight in weights]
    instances = lifeline.run(searches, nodes=2, workers=3).result.instances
    assert [instance.result for instance in instances] == [512 * weight for weight in weights]


class LazyModel:
    def __init__(self):
        self.weights = []

    @functools.cached_property
    def solver(self):
        self.weights.append(3)


class LazyWeights(AppendedWeights):
    def make_worker(self):
        self.model.solver
        self.weights, self.model.values = self.model.weights, self.weight


def test_make_worker_may_fill_a_shared_model_only_once():
    model, weights = LazyModel(), range(1, 13)
    searches = [LazyWeights(model, weight) for weight in weights]
    instances = lifeline.run(searches, workers=3).result.instances
    assert [instance.result for instance in instances] == [256 * (3 + weight) for weight in weights]
