"""A list of searches is one job with `--instances`."""

import array
import collections
import ctypes
import functools
import json
import logging
import math
import os
import random
import re
import sqlite3
import time
import weakref

import numpy
import pytest

import lifeline
from lifeline._instance_workers import make_instance_worker
from n_queens import Queens
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue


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


class Database:
    instances = weakref.WeakSet()

    def __init__(self):
        self.connection = sqlite3.connect(":memory:")
        self.connection.execute("create table terms (weight)")
        self.instances.add(self)

    def add_term(self, weight):
        self.connection.execute("insert into terms values (?)", [weight])
        return self.connection.execute("select sum(weight) from terms").fetchone()[0]


class PackedWeight(ctypes.c_int):
    """Like the block manager of a data frame, it has native state that only its constructor gets."""

    def __reduce__(self):
        return PackedWeight, (self.value,)


LOGGER, PATTERN, DTYPE = logging.getLogger(__name__), re.compile("a"), numpy.dtype(float)


@functools.cache
def fill_once(search):
    search.table[:] = 7
    search.table.flags.writeable = False
    search.solver = [7]


class ReturningWorker(lifeline.Search):
    """Its task calls `make_worker` as a worker does that returns to an instance, which needs no steal."""

    cached_terms = functools.cached_property(lambda self: [])
    cached_array = functools.cached_property(lambda self: numpy.zeros(1, int))
    database = functools.cached_property(lambda self: Database())

    def __init__(self, source):
        self.source, self.options, self.rows, self.terms = source, {"scale": 7}, ["7"], []
        self.solver, self.generator, self.table = None, random.Random(1), numpy.zeros(1, int)
        self.pairs, self.packed = zip([7], [7]), PackedWeight(0)

    def make_root(self):
        return 0

    def compute_weight(self):
        variables = {"self": self}
        exec(self.source, globals(), variables)
        return int(variables["weight"])

    def execute(self, task, context):
        weights = [make_instance_worker(self, self.compute_weight) for _ in range(4)]
        context.add((weights, len(Database.instances)))


@pytest.mark.parametrize(
    "source",
    [
        "weight = self.options.pop('scale', 1)",
        "weight = self.options.pop('scale')",
        "weight, self.rows = self.rows[0], None",
        "self.solver = self.solver or []; self.solver.append(7); weight = sum(self.solver)",
        "self.solver = self.solver or [LOGGER, PATTERN, DTYPE]; self.solver += [7]; "
        "weight = sum(self.solver[3:])",
        "self.cached_terms.append(7); weight = sum(self.cached_terms)",
        "self.cached_array[0] += 7; weight = self.cached_array[0]",
        "weight = self.database.add_term(7)",
        "self.solver = self.solver or self.database.add_term(7); weight = self.database.add_term(0)",
        "weight = 7 * (self.generator.random() == random.Random(1).random())",
        "self.packed.value = self.options.pop('scale', 1); weight = self.packed.value",
        "fill_once(self); weight = self.table[0]",
        "fill_once(self); self.terms.append(self.solver[0]); weight = sum(self.terms)",
    ],
)
def test_further_call_of_make_worker_has_the_state_of_the_first(source):
    search = ReturningWorker(source)
    weights, database_count = lifeline.run(search, workers=1, compare_with_caller=False).result
    assert weights == [7] * 4 and database_count <= 1


@pytest.mark.parametrize("source", ["weight = len(list(self.pairs))", "self.packed.value += 7; weight = 0"])
def test_make_worker_that_needs_an_impossible_restoration_is_refused(source):
    with pytest.raises(lifeline.InputError, match="whose state cannot be restored"):
        lifeline.run(ReturningWorker(source), workers=1, compare_with_caller=False)


GLOBAL_TERMS = []


@functools.cache
def append_once(search):
    search.terms.append(6)


@mark_known_issue("a further call of make_worker lacks a part of the first call's state", True)
@pytest.mark.parametrize(
    "source, known_weights",
    [
        ("GLOBAL_TERMS.append(7); weight = sum(GLOBAL_TERMS)", [7, 14, 21, 28]),
        ("weight = 7 + self.indices.pop()", [7, 8, 9, 10]),
        ("append_once(self); self.terms.append(1); weight = sum(self.terms)", [7, 1, 1, 1]),
    ],
    ids=["global_variable", "set", "container"],
)
def test_returning_worker_equals_the_first(source, known_weights):
    search = ReturningWorker(source if HAS_TRIGGER else "self.terms.append(7); weight = sum(self.terms)")
    search.indices = set(range(4))
    weights, _ = lifeline.run(search, workers=1, compare_with_caller=False).result
    assert_promise(weights == [7] * 4, f"the weights are {weights}", weights == known_weights)


class ConfiguredModel(lifeline.Search):
    def __init__(self, weight):
        self.model, self.weight = LazyModel(), weight

    def make_worker(self):
        self.model.weights = [self.weight]

    def make_root(self):
        return self.model, 0

    def execute(self, task, worker, context):
        model, level = task
        context.add(sum(model.weights))
        for _ in range(2 * (level < 9)):
            context.spawn((model, level + 1))


@mark_known_issue("the comparison calls make_root before make_worker", is_deterministic=True)
def test_root_may_hold_an_object_that_make_worker_changes():
    try:
        document = lifeline.run([ConfiguredModel(2)] * 2, workers=1, compare_with_caller=HAS_TRIGGER)
        assert list_results(document) == [2 * 1023] * 2
    except lifeline.InputError as error:
        assert_promise(False, str(error), "which tasks a worker has run before" in str(error))


def test_instances_may_share_a_generator_that_their_roots_hold():
    class Draw(lifeline.Search):
        def __init__(self, generator):
            self.generator = generator

        def make_root(self):
            return self.generator

        def execute(self, generator, context):
            context.add(generator.getrandbits(32))

    generator = random.Random(1)
    results = list_results(lifeline.run([Draw(generator) for _ in range(3)], workers=1))
    assert results == [random.Random(1).getrandbits(32)] * 3


class ConfiguredRound(lifeline.Search):
    def make_worker(self):
        os.environ["ROOT_WEIGHT"] = "3"

    def set_up(self, context):
        if not HAS_TRIGGER:
            self.make_worker()
        return int(os.environ.get("ROOT_WEIGHT", 1))

    def make_root(self, current_round):
        return current_round

    def execute(self, weight, worker, context):
        context.add(2 * weight)


@mark_known_issue("only the tasks of a single Search wait for make_worker", is_deterministic=True)
def test_set_up_code_has_the_settings_of_make_worker():
    result = lifeline.run(ConfiguredRound(), workers=1, compare_with_caller=False).result
    assert_promise(result == 6, f"the sum is {result}", result == 2)


class LinkedScratch(lifeline.Search):
    """`make_worker` creates scratch memory, and the task a view of it that outlasts the worker."""

    cached_scratch = functools.cached_property(lambda self: numpy.zeros(1, int))
    cached_view = functools.cached_property(lambda self: self.get_scratch()[:])

    def __init__(self, is_cached, holder):
        self.is_cached, self.holder, self.scratch, self.view, self.terms = is_cached, holder, None, None, []

    def make_root(self):
        return 0

    def get_scratch(self):
        if self.is_cached:
            return self.cached_scratch
        self.scratch = numpy.zeros(1, int) if self.scratch is None else self.scratch
        return self.scratch

    @functools.cache
    def get_memoized_view(self):
        return self.get_scratch()[:]

    def get_view(self):
        if self.holder == "attribute":
            self.view = self.get_scratch()[:] if self.view is None else self.view
            return self.view
        return self.cached_view if self.holder == "property" else self.get_memoized_view()

    def prepare_scratch(self):
        self.terms.append(1)
        return self.get_scratch()

    def execute(self, task, context):
        for weight in (1, 2, 4):
            scratch = make_instance_worker(self, self.prepare_scratch)
            scratch[0] = weight * sum(self.terms)
            context.add(int(self.get_view()[0]))


@pytest.mark.parametrize("holder", ["property", "attribute", "memo"])
@pytest.mark.parametrize("is_cached", [False, True])
def test_further_call_of_make_worker_keeps_an_object_that_a_task_has_linked(is_cached, holder):
    assert lifeline.run(LinkedScratch(is_cached, holder), workers=1, compare_with_caller=False).result == 7
