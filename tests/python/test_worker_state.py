"""A search is refused if its result depends on what only one process has. A mere cache is accepted."""

import ctypes
import decimal
import functools
import math

import numpy
import pytest

import lifeline
from support import Calls, Leaves, run_script
from test_caller_comparison import get_native_weight

WEIGHTS = {"leaf": 0}


class Model:
    def __init__(self):
        self.weight, self.buffer, self.memo = 0, numpy.zeros(1), {}

    def set_weight(self, weight):
        self.weight = weight

    def compute_energy(self, level):
        self.buffer[0] = level + 1
        return self.memo.setdefault(level, 1)


class Weights(lifeline.Search):
    """Only the root's task reads the weights."""

    def __init__(self):
        self.weight, self.table, self.model = 0, numpy.zeros(2), Model()
        self.call_count, self.lazy_value = 0, None

    @functools.cached_property
    def cached_value(self):
        return 1

    def compute_energy(self, level):
        self.call_count += 1
        self.lazy_value = self.lazy_value or [1]
        return self.model.compute_energy(level) * self.lazy_value[0] * self.cached_value

    def make_root(self):
        return 0

    def execute(self, level, context):
        if level == 0:
            context.add(int(self.weight + self.table[0] + self.model.weight + WEIGHTS["leaf"]))
        context.add(self.compute_energy(level))
        if level < 1500:
            context.spawn(level + 1)


def assign_attribute(self, *arguments):
    self.weight = 1


def fill_array(self, *arguments):
    self.table[0] = 1


def call_setter(self, *arguments):
    self.model.set_weight(1)


def change_global(self, *arguments):
    WEIGHTS["leaf"] = 1


@pytest.mark.parametrize("compare_with_caller", [True, False])
@pytest.mark.parametrize(
    "method_name, method, name",
    [
        ("make_root", assign_attribute, "weight"),
        ("make_root", fill_array, "table"),
        ("set_up", call_setter, "weight"),
        ("set_up_next_round", change_global, "WEIGHTS"),
    ],
)
def test_change_by_a_method_that_one_worker_runs_is_refused(method_name, method, name, compare_with_caller):
    def call_method(self, *arguments):
        return method(self) or (0 if method_name == "make_root" else None)

    search_type = type("Changing", (Weights,), {method_name: call_method})
    with pytest.raises(lifeline.InputError, match=f"`{method_name}` has changed `{name}`"):
        lifeline.run(search_type(), workers=2, compare_with_caller=compare_with_caller)


def test_root_may_use_the_caches_and_the_scratch_space_of_tasks():
    class Evaluating(Weights):
        def make_root(self):
            self.unread_value = self.compute_energy(0)
            return 0

    assert lifeline.run(Evaluating(), workers=2).result == 1501


@pytest.mark.parametrize("module_name", ["numpy.random", "random"])
def test_result_of_a_generator_that_the_caller_has_seeded_is_refused(tmp_path, module_name):
    source = f"""
        import functools, json, lifeline, {module_name}

        class Disorder(lifeline.Search):
            @functools.cached_property
            def coupling(self):
                return {module_name}.random()

            def make_root(self):
                return 0

            def execute(self, task, context):
                context.add(self.coupling)

        {module_name}.{"seed"}(1)
        try:
            print(json.dumps(lifeline.run(Disorder(), workers=1).result))
        except lifeline.InputError as error:
            print(json.dumps("a seeded random generator" in str(error)))
    """
    assert run_script(tmp_path / "script.py", source) is True


@pytest.mark.parametrize("index", [1, 19])
def test_later_search_of_a_list_is_compared(monkeypatch, index):
    monkeypatch.setattr(ctypes.c_int.in_dll(ctypes.CDLL(None), "optind"), "value", 7)
    searches = [Calls(lambda _, context: context.add(1)) for _ in range(index)]
    with pytest.raises(lifeline.InputError, match="is 7 here and 1 on a node"):
        lifeline.run([*searches, Calls(lambda _, context: context.add(get_native_weight()))], workers=1)


class Collecting(Leaves):
    def __init__(self):
        self.depth, self.histogram, self.best, self.visited = 6, {}, math.inf, set()

    def execute(self, level, context):
        self.histogram[level] = self.histogram.get(level, 0) + 1
        super().execute(level, context)


def test_result_in_the_search_is_refused_if_the_caller_reads_it():
    def read_histogram(search):
        lifeline.run(search, workers=1)
        return search.histogram

    assert lifeline.run(Collecting(), workers=1).result == 64
    with pytest.raises(lifeline.InputError, match="the tasks change `histogram`"):
        read_histogram(Collecting())


SWEEP_SCRIPT = """
    import json, lifeline
    memo = {}
    class Compositions(lifeline.Enumeration):
        def __init__(self):
            self.counts = [0, 0]
        def make_root(self):
            return ()
        def make_children(self, state):
            return [(*state, 0), (*state, 1)] if len(state) < 4 else []
        def visit(self, state):
            self.counts[:] = state.count(0), state.count(1)
            return memo.setdefault(state, self.counts[1])
    search = Compositions()
    try:
        counts = lifeline.run(search, workers=2).result
        print(json.dumps([counts, EXPRESSION]))
    except lifeline.InputError as error:
        print(json.dumps(str(error)))
"""


def test_caller_may_assign_and_clear_variables_with_the_names_of_scratch_data(tmp_path):
    source = SWEEP_SCRIPT.replace("EXPRESSION", "memo.clear()")
    assert run_script(tmp_path / "script.py", source) == [49, None]


@pytest.mark.parametrize("expression, name", [("search.counts", "counts"), ("len(memo)", "memo")])
def test_caller_that_also_reads_those_data_is_refused(tmp_path, expression, name):
    refusal = run_script(tmp_path / "script.py", SWEEP_SCRIPT.replace("EXPRESSION", expression))
    assert f"the tasks change `{name}`" in refusal


def test_result_in_the_search_is_refused_if_report_reads_it():
    class Reporting(Collecting):
        def report(self, result):
            return self.histogram

    with pytest.raises(lifeline.InputError, match="the tasks change `histogram`"):
        lifeline.run(Reporting(), workers=1)


def test_set_of_visited_states_in_the_search_is_refused():
    class Visiting(Collecting):
        def execute(self, level, context):
            if level not in self.visited:
                self.visited.add(level)
                super().execute(level, context)

    with pytest.raises(lifeline.InputError, match="which tasks a worker has run before"):
        lifeline.run(Visiting(), workers=1)


class LargestSum(lifeline.BranchAndBound):
    goal = "maximize"

    def make_root(self):
        return ()

    def make_children(self, state):
        return [(*state, digit) for digit in range(3)] if len(state) < 4 else []

    def get_bound(self, state):
        return 100

    def get_value(self, state):
        return float(decimal.Decimal(10) ** 40 + sum(state) - decimal.Decimal(10) ** 40)


def test_skeleton_calls_make_worker():
    class Precise(LargestSum):
        def make_worker(self):
            decimal.getcontext().prec = 50

    assert lifeline.run(Precise(), workers=2).result.optimum == 8


def append_children(self, state):
    children = []
    children.append((*state, 0))


@pytest.mark.parametrize(
    "members, message",
    [
        ({"report": lambda self, result: 1}, "does not call the method `report`"),
        ({"get_cost": lambda self, state: 1}, "without `get_key` does not call"),
        ({"make_children": append_children}, "no `yield`, and no `return`"),
    ],
)
def test_method_without_an_effect_is_refused(members, message):
    with pytest.raises(TypeError, match=message):
        lifeline.run(type("Ineffective", (LargestSum,), members)(), workers=1)


def test_result_that_a_late_task_keeps_in_the_search_is_refused():
    class Late(Collecting):
        def execute(self, level, context):
            if level == 1_000_000:
                self.histogram[0] = 1
            else:
                context.spawn(level + 1)

    def read_histogram(searches, **options):
        lifeline.run(searches, workers=1, **options)
        return Late().histogram

    assert read_histogram(Late(), compare_with_caller=False) == {}
    for searches in (Late(), [Late(), Leaves(1)]):
        with pytest.raises(lifeline.InputError, match="the tasks change `histogram`"):
            read_histogram(searches)
