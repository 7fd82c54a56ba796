"""`lifeline.Search`: tasks, results, keys, rounds and long tasks."""

import collections
import dataclasses
import enum
import json
import math
import os
import signal
import time
from fractions import Fraction

import numpy
import pytest

import lifeline
from n_queens import Queens
from support import Calls, Leaves, add_all, run_with_faults, throttle_task

Point = collections.namedtuple("Point", "x y")
Color = enum.Enum("Color", "red green")


@dataclasses.dataclass(frozen=True)
class Site:
    index: int
    note: str = dataclasses.field(default="", compare=False)


@pytest.mark.parametrize(("size", "solution_count"), [(3, 0), (10, 724)])
def test_queens_have_the_known_count(size, solution_count):
    assert lifeline.run(Queens(size), nodes=2, workers=2).result == solution_count


def test_each_task_counts_once_under_faults(tmp_path):
    document = run_with_faults(Leaves(14), tmp_path / "job")
    assert (document.state, document.result, document.statistics.task_count) == ("finished", 2**14, 2**15 - 1)


def test_schedule_crashes_nodes(tmp_path):
    search = Calls(lambda _, context: (time.sleep(0.01), context.add(1))[1], range(600))
    document = lifeline.run(
        search, nodes=3, workers=1, schedule=["1s crash 1", "1s join 1"], job_dir=tmp_path / "job"
    )
    assert document.result == 600
    assert '"crash"' in (tmp_path / "job/processes.jsonl").read_text()


def test_results_combine_by_their_structure():
    result = add_all(
        [
            {
                "count": 1,
                "large": 2**130,
                "negative": -(2**70),
                "mean": 0.5 if index % 2 else 1,
                "none": None,
                "least": lifeline.Minimum(((index - 7) ** 2, f"item {index}")),
                "greatest": lifeline.Maximum(index / 2 if index % 2 else index),
                "top": lifeline.TopK(3, index),
                "bottom": lifeline.TopK(2, (index % 10, index), least=True),
                "histogram": collections.Counter([(index % 2, "parity")]),
                "set": {index % 3},
                "pair": (1, numpy.int32(index)),
            }
            for index in range(20)
        ]
    )
    assert result == {
        "count": 20,
        "large": 20 * 2**130,
        "negative": -20 * 2**70,
        "mean": 15.0,
        "none": 0,
        "least": (0, "item 7"),
        "greatest": 18,
        "top": [19, 18, 17],
        "bottom": [(0, 0), (0, 10)],
        "histogram": {(0, "parity"): 10, (1, "parity"): 10},
        "set": {0, 1, 2},
        "pair": (20, 190),
    }


def test_sum_may_have_more_digits_than_python_parses():
    assert add_all([[10**5000, -(10**5000)]] * 2) == [2 * 10**5000, -2 * 10**5000]


def test_result_keeps_the_types_of_its_values():
    values = [
        None,
        True,
        -(2**200),
        1.0,
        math.inf,
        "é\ufffd\n",
        b"\0\xff",
        [1, (2, [3])],
        {frozenset({1})},
        {"$tuple": [1]},
        {1: {"a": ()}},
        1 + 2j,
        Point(1, 2),
        signal.SIGINT,
        Color.red,
        Site(3, "note"),
    ]
    direct_result = add_all([[lifeline.Minimum(value) for value in values]])

    class Reported(Calls):
        def report(self, result):
            return [*result, math.nan]

    *reported_result, nan = lifeline.run(
        Reported(lambda _, context: context.add(list(map(lifeline.Minimum, values))))
    ).result
    assert repr(direct_result) == repr(reported_result) == repr(values) and math.isnan(nan)


def test_items_are_ordered_and_merged_as_in_python():
    @dataclasses.dataclass(order=True)
    class Candidate:
        note: str = dataclasses.field(compare=False)
        energy: float
        atoms: tuple

    candidates = [Candidate("a", 2, (0,)), Candidate("b", 1.5, (1,))]
    numbers = [2**53 + 1, 2.0**53, -math.inf, -0.5, -1, True, signal.SIGINT, 10**400, math.inf]
    keys = [
        Point(1, frozenset({2})),
        (1.0, frozenset({2})),
        Site(1, "a"),
        Site(1, "b"),
        2,
        signal.SIGINT,
        2 + 0j,
    ]
    result = add_all(
        [{"candidate": lifeline.Minimum(candidate)} for candidate in candidates]
        + [{"numbers": lifeline.TopK(20, number, least=True)} for number in numbers]
        + [{"keys": {key: 1}} for key in keys]
    )
    assert result == {
        "candidate": min(candidates),
        "numbers": sorted(numbers),
        "keys": collections.Counter(keys),
    }
    assert result.candidate.note == "b"


class MatrixPowers(lifeline.Search):
    """Sums the products of all words of two matrices."""

    def __init__(self, length):
        self.length = length
        self.factors = numpy.array([[[1, 1], [0, 1]], [[1, 0], [1, 1]]], dtype=numpy.int32)

    def make_root(self):
        return 0, numpy.eye(2, dtype=numpy.int32)

    def execute(self, task, context):
        length, product = task
        throttle_task()
        if length == self.length:
            context.add({"sum": product.T, "greatest": lifeline.Maximum((product.sum(), product))})
        for factor in self.factors[: 2 * (length < self.length)]:
            context.spawn((length + 1, product @ factor))


def test_arrays_work_in_problems_tasks_and_results(tmp_path):
    search = MatrixPowers(13)
    result = run_with_faults(search, tmp_path / "job").result
    assert (result["sum"] == numpy.linalg.matrix_power(search.factors.sum(0), 13)).all()
    element_sum, product = result["greatest"]
    assert (element_sum, product.sum(), product.shape, product.dtype) == (987, 987, (2, 2), numpy.int32)


@pytest.mark.parametrize(
    ("addends", "error_type", "message"),
    [
        (["text"], TypeError, "cannot add a str"),
        ([lifeline.Minimum((1, math.nan))], ValueError, "NaN"),
        ([lifeline.Minimum(Fraction(1, 3))], TypeError, "cannot call `__lt__`"),
        ([lifeline.Minimum(numpy.longdouble(1))], TypeError, "cannot contain a"),
        ([lifeline.Minimum(range(3))], TypeError, "cannot contain a range"),
        ([{"a": 1}, 1], Exception, "cannot combine results"),
        ([numpy.zeros(2), numpy.zeros(3)], Exception, "shapes of two arrays"),
        ([[1], [1, 2]], Exception, "their lengths"),
        ([numpy.array([2**62])] * 2, Exception, "overflow"),
    ],
)
def test_invalid_addend_fails_the_job(addends, error_type, message):
    with pytest.raises(error_type, match=message):
        add_all(addends)


def test_equal_keys_are_one_key():
    text = "repeated"
    classes = [
        [1, 1.0, True, numpy.int8(1), numpy.float32(1), Fraction(1), 1 + 0j],
        [0, -0.0, False],
        [-1, -1.0],
        [0.5, Fraction(1, 2)],
        [2**64, 2.0**64],
        [2**64 - 1, numpy.uint64(2**64 - 1)],
        [2**53 + 1],
        [2.0**53],
        [None],
        [""],
        [b""],
        [()],
        [[]],
        ["1", numpy.str_("1")],
        [b"1", bytearray(b"1")],
        [(text, text), (text, "".join(list(text)))],
        [(1, 2), Point(1, 2.0)],
        [[1, 2]],
        [((1,), 2)],
        [(1, (2,))],
        [{0, 8, "a"}, frozenset(["a", 8, 0.0])],
        [{"a": 1, "b": 2}, {"b": 2, "a": 1.0}],
        [numpy.arange(4).reshape(2, 2), numpy.array([[0.0, 2], [1, 3]]).T],
        [numpy.arange(4)],
        [Site(1, "a"), Site(1, "b")],
        [Site(2)],
        [Color.red],
        [Color.green],
    ]

    class Keys(lifeline.Search):
        def make_root(self):
            return None

        def execute(self, task, context):
            if task is not None:
                context.add({task: 1})
                return
            for index, keys in enumerate(classes):
                for key in keys:
                    context.spawn_unique(key, index)
                    context.spawn_if_better(key, 0, index)

    assert lifeline.run(Keys(), nodes=2, workers=1).result == {index: 2 for index in range(len(classes))}


@pytest.mark.parametrize(
    ("key", "error_type"),
    [(object(), TypeError), (collections.OrderedDict(), TypeError), ((math.nan,), ValueError)],
)
def test_key_without_a_canonical_form_is_refused(key, error_type):
    with pytest.raises(error_type, match="a key"):
        lifeline.run(Calls(lambda _, context: context.spawn_unique(key, 0)))


class Residues(lifeline.Search):
    """In round r, visits and emits each residue modulo 5000 + r once."""

    def set_up(self, context):
        return {"modulus": 5000, "counts": []}

    def make_root(self, round):
        return None

    def execute(self, value, context):
        modulus = context.get_round()["modulus"]
        throttle_task()
        if value is not None:
            context.add(1)
            context.emit((modulus, numpy.array([value])))
        for child in [0] if value is None else [2 * value, 2 * value + 1, 3 * value]:
            context.spawn_unique(("residue", child % modulus), child % modulus)

    def set_up_next_round(self, round, result, context):
        return (
            {"modulus": round["modulus"] + 1, "counts": [*round["counts"], result]}
            if len(round["counts"]) < 2
            else None
        )

    def report(self, result, context):
        return [*context.get_round()["counts"], result]


def test_rounds_keys_and_solution_file_are_exact_under_faults(tmp_path):
    assert run_with_faults(Residues(), tmp_path / "job", solutions=tmp_path / "solutions").result == [
        5000,
        5001,
        5002,
    ]
    solutions = sorted(map(json.loads, (tmp_path / "solutions").read_text().splitlines()))
    assert solutions == [[modulus, [value]] for modulus in (5000, 5001, 5002) for value in range(modulus)]


class Order(lifeline.Search):
    """Each worker records the order of its tasks."""

    def make_worker(self):
        return []

    def make_root(self):
        return 0

    def execute(self, task, worker, context):
        worker.append(task)
        context.add(lifeline.Maximum((len(worker), worker)))
        for child in [1, 2, 3] if task == 0 else []:
            context.spawn(child)


def record_order(**members):
    return lifeline.run(type("Ordered", (Order,), members)(), workers=1).result[1]


def test_worker_state_shows_the_order_of_tasks():
    assert record_order() == [0, 3, 2, 1]
    assert record_order(preserves_spawn_order=True) == [0, 1, 2, 3]


def test_waiting_task_with_the_least_priority_runs_first():
    """Only the end of a time slice, of at most 250 ms, makes a worker choose among its tasks."""

    def execute(self, task, worker, context):
        time.sleep(0.3 if task == 0 else 0)
        Order.execute(self, task, worker, context)

    for priorities, expected_order in [([0, 2, 1, 3], [0, 2, 1, 3]), ([0, -1, -2, -3], [0, 3, 2, 1])]:
        assert record_order(execute=execute, get_priority=priorities.__getitem__) == expected_order


def test_long_task_splits_for_an_idle_worker():
    class Splitting(lifeline.Search):
        def make_root(self):
            return "long"

        def execute(self, task, context):
            assert not context.is_leaving() and context.get_leave_deadline() is None
            while task == "long" and not context.should_split():
                time.sleep(0.001)
            context.add({task})
            if task == "long":
                context.spawn("remainder")

    assert lifeline.run(Splitting(), workers=2, time_limit_s=60).result == {"long", "remainder"}


def test_finish_ends_an_infinite_search():
    class Infinite(lifeline.Search):
        def make_root(self):
            return 0

        def execute(self, level, context):
            context.spawn(level + 1)
            if level == 1000:
                context.add({os.getpid() > 0})
                context.finish()

    assert lifeline.run(Infinite(), workers=2, time_limit_s=60).result == {True}


@pytest.mark.parametrize("count", [1, 7, 250_000, 2**63])
def test_long_top_k_list_is_exact(count):
    """With an insertion into a sorted vector for each item, the long lists exceed the time limit."""
    items = [index * 2654435761 % 1000003 for index in range(300_000)]

    def add_items(_, context):
        for item in items:
            context.add(lifeline.TopK(count, item))

    document = lifeline.run(Calls(add_items), workers=1, compare_with_caller=False, time_limit_s=100)
    assert document.result == sorted(items, reverse=True)[:count]
