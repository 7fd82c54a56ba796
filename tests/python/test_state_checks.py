"""The checks of a search's state hold for every task, and refuse no harmless change."""

import collections
import dataclasses
import enum
import functools
import sqlite3
import threading
import time
import types

import numpy
import pytest

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

UNSET = object()


class Phase(enum.Enum):
    SOLID = 1


class LateCache(lifeline.Search):
    """Only the last but one task of a long chain fills the cache of the model that it passes on."""

    class Model:
        def __init__(self):
            self.memo, self.phase = {}, Phase.SOLID

    def __init__(self):
        self.model, self.phase, self.phases = self.Model(), Phase.SOLID, [[Phase.SOLID]]
        self.models = [self.model]

    def make_root(self):
        return 300_000, self.model

    def execute(self, task, context):
        remaining_count, model = task
        if remaining_count == 1:
            model.memo[0] = 1
        if remaining_count > 0:
            context.spawn((remaining_count - 1, model))
        else:
            context.add(int(self.is_expected(model)))


def run_late_cache(is_expected, **options):
    search = type("Late", (LateCache,), {"is_expected": is_expected})()
    return lifeline.run(search, workers=1, **options).result


@pytest.mark.parametrize(
    "is_expected",
    [
        lambda self, model: model is self.model,
        lambda self, model: any(model is other for other in [self.model]),
        lambda self, model: id(model) == id(self.model),
        lambda self, model: model.memo is self.model.memo,
    ],
    ids=["attribute", "variable", "id", "part"],
)
def test_late_task_that_needs_the_identity_of_a_changed_object_is_refused(is_expected):
    with pytest.raises(lifeline.InputError, match="identity of an object in a task"):
        run_late_cache(is_expected)


def test_identity_tests_of_other_objects_are_accepted():
    def is_expected(self, model):
        is_set = model is not None and UNSET is not model.phase and (model.phase is None) is False
        is_solid = model.phase is Phase.SOLID and self.phase is model.phase
        is_solid = is_solid and model.phase is self.phases[0][model.phase.value - 1]
        is_set = is_set and self.model is self.models[0]
        return is_set and is_solid and model.__class__ is self.Model and model == self.model

    assert run_late_cache(is_expected) == 1
    assert run_late_cache(lambda self, model: model is not self.model, compare_with_caller=False) == 1


def test_identity_test_of_two_variables_with_other_objects_is_accepted():
    def is_expected(self, model):
        phase, other_phase = model.phase, self.phase
        is_equal = phase is other_phase
        for first in self.models:
            for second in self.models:
                is_equal = is_equal and first is second
        return is_equal

    assert run_late_cache(is_expected) == 1


def is_one_of_two_assignments(self, model):
    other = self.phase
    if model.memo:
        other = self.model
    return other is model


def is_loop_variable(self, model):
    for other in self.models:
        return other is model


def is_assigned_parameter(self, model, other=None):
    if other is None:
        return is_assigned_parameter(self, model, self.model)
    if not model.memo:
        other = self.phase
    return other is model


@pytest.mark.parametrize("is_expected", [is_one_of_two_assignments, is_loop_variable, is_assigned_parameter])
def test_late_identity_test_of_a_variable_that_may_hold_the_original_is_refused(is_expected):
    with pytest.raises(lifeline.InputError, match="identity of an object in a task"):
        run_late_cache(is_expected)


@mark_known_issue("the types of parameters and of the parts of a task are unknown", is_deterministic=True)
def test_identity_test_of_two_parameters_with_other_objects_is_accepted():
    def is_expected(self, model):
        return (lambda phase, other_phase: phase is other_phase)(model.phase, self.phase)

    try:
        assert run_late_cache(is_expected if HAS_TRIGGER else lambda self, model: True) == 1
    except lifeline.InputError as error:
        assert_promise(False, str(error), "identity of an object in a task" in str(error))


def test_late_identity_test_of_two_variables_with_a_changed_dict_is_refused():
    def is_expected(self, model):
        return all(memo is own_memo for memo, own_memo in [(model, self.model.memo)])

    class LateMemo(LateCache):
        def make_root(self):
            return 300_000, self.model.memo

        def execute(self, task, context):
            if task[0] == 1:
                task[1][0] = 1
            context.spawn((task[0] - 1, task[1])) if task[0] else context.add(int(is_expected(self, task[1])))

    with pytest.raises(lifeline.InputError, match="a copy of `search.model.memo`"):
        lifeline.run(LateMemo(), workers=1)


@pytest.mark.parametrize("compare_with_caller", [True, False])
def test_copy_of_an_object_of_a_cached_property_equals_it(compare_with_caller):
    class Site:
        def __init__(self, index):
            self.index = index

    class Permutations(lifeline.Search):
        @functools.cached_property
        def sites(self):
            time.sleep(0.3)
            return [Site(index) for index in range(4)]

        def make_root(self):
            return ()

        def execute(self, path, context):
            if len(path) == 4:
                return context.add(1)
            for site in self.sites:
                if site not in path:
                    context.spawn((*path, site))

    assert lifeline.run(Permutations(), workers=1, compare_with_caller=compare_with_caller).result == 24


class Cell:
    def __init__(self, make_spins):
        self.make_spins = make_spins

    spins = functools.cached_property(lambda self: self.make_spins([0] * 4))


@dataclasses.dataclass(frozen=True)
class FrozenCell:
    spins = functools.cached_property(lambda self: [0] * 4)


class Magnetizations(lifeline.Search):
    def __init__(self, cell):
        self.cell = cell

    def make_root(self):
        return self.cell, 0

    def execute(self, task, context):
        cell, site = task
        if site == 4:
            return context.add(int(sum(cell.spins)) ** 2)
        for spin in (1, -1):
            cell.spins[site] = spin
            context.spawn((cell, site + 1))
        cell.spins[site] = 0


@pytest.mark.parametrize(
    "cell", [Cell(list), Cell(numpy.array), Cell(collections.deque), FrozenCell()], ids=range(4)
)
def test_cached_value_that_children_need_by_value_is_refused(cell):
    with pytest.raises(lifeline.InputError, match="tasks change the value of a `functools.cached_property`"):
        lifeline.run(Magnetizations(cell), workers=1)


def test_cached_scratch_memory_may_be_in_use_across_spawns():
    class Sums(Magnetizations):
        def execute(self, task, context):
            cell, site = task
            cell.spins[0] = site
            for _ in range(2 * (site < 4)):
                context.spawn((cell, cell.spins[0] + 1))
            context.add(cell.spins[0])

    assert lifeline.run(Sums(Cell(list)), workers=1).result == sum(site << site for site in range(5))


@mark_known_issue("only the first tasks are run with the cached values of their spawn", is_deterministic=True)
def test_changed_value_of_a_cached_property_is_passed_by_value():
    class LateMagnetizations(Magnetizations):
        def make_root(self):
            return self.cell, -300_000

        def execute(self, task, context):
            return context.spawn((task[0], task[1] + 1)) if task[1] < 0 else super().execute(task, context)

    cell = Cell(list) if HAS_TRIGGER else types.SimpleNamespace(spins=[0] * 4)
    total = lifeline.run(LateMagnetizations(cell), workers=1).result
    assert_promise(total == 64, f"the sum is {total}", total == 0)


@pytest.mark.parametrize("cell", [Cell(numpy.array), FrozenCell()], ids=["mutable", "frozen"])
def test_root_that_changes_a_cached_value_is_refused(cell):
    class Changing(Magnetizations):
        def make_root(self):
            self.cell.spins[0] = 1
            return 0

        def execute(self, task, context):
            context.add(int(self.cell.spins[0]))

    with pytest.raises(lifeline.InputError, match="`make_root` has changed `spins`"):
        lifeline.run(Changing(cell), workers=1, compare_with_caller=False)


class ViewModel:
    spins = functools.cached_property(lambda self: numpy.zeros(8))
    lattice = functools.cached_property(lambda self: self.spins.reshape(2, 4))

    def compute_weight(self, height):
        self.spins[0] = height + 1
        return int(self.lattice[0, 0] == height + 1)


class Solver:
    def __init__(self):
        self.connection, self.call_count = sqlite3.connect(":memory:"), 0

    def solve(self):
        self.call_count += 1
        return self.connection.execute("select 1").fetchone()[0]


class SolverModel:
    solver = functools.cached_property(lambda self: Solver())

    def compute_weight(self, height):
        return self.solver.solve()


class SolverPoolModel:
    solvers = functools.cached_property(lambda self: collections.defaultdict(Solver))

    def compute_weight(self, height):
        return self.solvers[height].solve()


@pytest.mark.parametrize("model_type", [ViewModel, SolverModel, SolverPoolModel])
def test_task_may_hold_a_model_with_cached_scratch_memory_or_a_cached_solver(model_type):
    class Leaves(lifeline.Search):
        def __init__(self):
            self.model = model_type()

        def make_root(self):
            return 8, self.model

        def execute(self, task, context):
            lifeline.MinimumRecord("best").get_cached_bound(context)  # The comparison skips such tasks.
            height, model = task
            weight = model.compute_weight(height)
            if height == 0:
                return context.add(weight)
            for _ in range(2):
                context.spawn((height - 1, model))

    assert lifeline.run(Leaves(), workers=2).result == 256


@mark_known_issue("the caller's code is matched with the search by attribute names", is_deterministic=True)
def test_lazy_attribute_may_have_a_name_that_the_caller_reads():
    class LazyTable(lifeline.Search):
        def __init__(self):
            self.table = None

        def make_root(self):
            return 300_000

        def execute(self, remaining_count, context):
            if remaining_count > 0:
                return context.spawn(remaining_count - 1)
            self.table = self.table or [1] * 10
            context.add(self.table[0])

    def run_and_read_table():
        return types.SimpleNamespace(table=lifeline.run(LazyTable(), workers=1).result).table

    def run_only():
        return lifeline.run(LazyTable(), workers=1).result

    try:
        assert (run_and_read_table() if HAS_TRIGGER else run_only()) == 1
    except lifeline.InputError as error:
        assert_promise(False, str(error), "`table`" in str(error))


def test_object_keeps_its_identity_while_its_cached_values_are_unchanged():
    class Site:
        neighbors = functools.cached_property(lambda self: [numpy.arange(3)])
        solver = functools.cached_property(lambda self: threading.Semaphore(0))

    class Visits(lifeline.Search):
        def __init__(self):
            self.site = Site()

        def make_root(self):
            return self.site, 3

        def execute(self, task, context):
            site, remaining_count = task
            site.solver.release()
            context.add(len(site.neighbors) * (site is self.site))
            if remaining_count > 0:
                context.spawn((site, remaining_count - 1))

    assert lifeline.run(Visits(), workers=1).result == 4


class Chain(lifeline.BranchAndBound):
    def __init__(self):
        self.fields = collections.defaultdict(float, {0: 1.0})
        self.couplings = collections.defaultdict(lambda: collections.defaultdict(float))
        self.couplings[0][0] = 0.0

    def find_initial_solution(self):
        return self.fields[0] + self.fields[1] + self.couplings[0][1] + self.couplings[1][0], (1, 1)

    def make_root(self):
        return ()

    def make_children(self, spins):
        return [(*spins, 1), (*spins, -1)] if len(spins) < 2 else []

    def get_bound(self, spins):
        return -2.0

    def get_value(self, spins):
        fields = self.fields
        if len(spins) == 2:
            return fields[0] * spins[0] + fields[1] * spins[1] + self.couplings[0][len(spins) - 1]


def test_initial_solution_may_read_a_defaultdict():
    assert lifeline.run(Chain(), workers=1).result.optimum == -1.0


def store_field(self):
    self.fields[1] = 0.5


@pytest.mark.parametrize(
    "members, name",
    [
        ({"get_bound": lambda self, spins: -len(self.fields)}, "fields"),
        ({"get_bound": lambda self, spins: -2.0 - len(self.couplings[0])}, "couplings"),
        ({"find_initial_solution": store_field}, "fields"),
    ],
)
def test_new_entry_of_a_defaultdict_is_refused_if_tasks_can_see_it(members, name):
    with pytest.raises(lifeline.InputError, match=f"has changed `{name}`"):
        lifeline.run(type("Counting", (Chain,), members)(), workers=1)


State = collections.namedtuple("State", "energy")


class Energies(lifeline.Search):
    def make_root(self):
        self.energy = 3
        return State(self.energy)

    def execute(self, state, context):
        context.add(state.energy)


def test_root_may_assign_an_attribute_with_the_name_of_a_field_of_the_tasks():
    assert lifeline.run(Energies(), workers=1).result == 3


def get_energy(owner):
    return owner.energy


@pytest.mark.parametrize(
    "execute",
    [
        lambda self, state, context: context.add(get_energy(self)),
        lambda self, state, context: context.add(self.owners[0].energy),
    ],
    ids=["argument", "attribute"],
)
def test_attribute_that_tasks_read_through_an_alias_is_refused(execute):
    search = type("Aliased", (Energies,), {"execute": execute})()
    search.owners = [search] if "owners" in execute.__code__.co_names else []
    with pytest.raises(lifeline.InputError, match="has changed `energy`"):
        lifeline.run(search, workers=1)


SHARED_MODEL = LateCache.Model()


def make_setter(model):
    def set_phase(self, *arguments):
        model.phase = None

    return set_phase


@pytest.mark.parametrize(
    "make_method",
    [
        make_setter,
        lambda model: lambda self, *arguments: SHARED_MODEL.memo.update(weight=1),
        lambda model: lambda self, round_models, *arguments: round_models[0].memo.update(weight=1),
    ],
    ids=["closure", "variable", "round"],
)
def test_change_through_another_name_of_an_attribute_is_refused(make_method):
    class Changing(lifeline.Search):
        def set_up(self, context):
            return (self.model,)

        def make_root(self):
            return 0

        def execute(self, task, context):
            context.add([len(self.model.memo), int(self.model.phase is None)])

        set_up_next_round = make_method(SHARED_MODEL)

    search = Changing()
    search.model = SHARED_MODEL
    with pytest.raises(lifeline.InputError, match="`set_up_next_round` has changed `(memo|phase)`"):
        lifeline.run(search, workers=1, compare_with_caller=False)


class CountingModel:
    """`reduction_count` stands for the time of a comparison, and does not depend on the load."""

    reduction_count = 0

    def __getstate__(self):
        CountingModel.reduction_count += 1
        return {}


class Rounds(lifeline.Search):
    def __init__(self):
        self.model, self.round_count = CountingModel(), 100

    def set_up(self, context):
        return 0

    def make_root(self, round_index):
        return round_index

    def execute(self, task, context):
        context.add(lifeline.Maximum(type(self.model).reduction_count))

    def set_up_next_round(self, round_index, result, context):
        return round_index + 1 if round_index < self.round_count else None


def test_round_does_not_inspect_data_that_no_set_up_method_names():
    assert lifeline.run(Rounds(), workers=1, compare_with_caller=False).result < 100


@mark_known_issue("each set-up call compares the data that it names twice", is_deterministic=True)
def test_round_does_not_inspect_data_that_it_only_reads():
    class Reading(Rounds):
        def make_root(self, round_index):
            return self.model is None

    count = lifeline.run(Reading() if HAS_TRIGGER else Rounds(), workers=1, compare_with_caller=False).result
    assert_promise(count < 100, f"the model was compared {count} times in 100 rounds", count >= 200)
