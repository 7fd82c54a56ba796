"""What the checks of a search's state miss, or refuse without need."""

import collections
import contextlib
import functools
import time

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue


@mark_known_issue("a first task of 0.25 s ends the comparison", is_deterministic=True)
def test_identity_of_a_slowly_cached_object_is_kept_or_refused():
    class Site:
        def __init__(self, index):
            self.index = index

    class Permutations(lifeline.Search):
        def make_sites(self):
            time.sleep(0.6)
            return [Site(index) for index in range(4)]

        sites = functools.cached_property(make_sites)

        def make_root(self):
            return ()

        def execute(self, path, context):
            if len(path) == 4:
                return context.add(1)
            for site in self.sites:
                if site not in path:
                    context.spawn((*path, site))

    search = Permutations()
    if not HAS_TRIGGER:
        search.sites = search.make_sites()
    with contextlib.suppress(lifeline.InputError):
        count = lifeline.run(search, workers=1).result
        assert_promise(count == 24, f"{count} permutations of 4 sites", count == 4**4)


@mark_known_issue("a change inside the value of a cached_property is not noticed", is_deterministic=True)
def test_changed_value_of_a_cached_property_is_passed_by_value():
    class Cell:
        @functools.cached_property
        def spins(self):
            return [0] * 4

    class Magnetizations(lifeline.Search):
        def __init__(self):
            self.cell = Cell()
            if not HAS_TRIGGER:
                self.cell.spins = [0] * 4

        def make_root(self):
            return self.cell, 0

        def execute(self, task, context):
            cell, site = task
            if site == 4:
                return context.add(sum(cell.spins) ** 2)
            for spin in (1, -1):
                cell.spins[site] = spin
                context.spawn((cell, site + 1))
            cell.spins[site] = 0

    total = lifeline.run(Magnetizations(), workers=1).result
    assert_promise(total == 64, f"the sum is {total}", total == 0)


@mark_known_issue("a lookup in a defaultdict counts as a change", is_deterministic=True)
def test_initial_solution_may_read_a_defaultdict():
    class Chain(lifeline.BranchAndBound):
        def __init__(self):
            self.fields = collections.defaultdict(float, {0: 1.0} if HAS_TRIGGER else {0: 1.0, 1: 0.0})

        def find_initial_solution(self):
            return self.fields[0] + self.fields[1], (1, 1)

        def make_root(self):
            return ()

        def make_children(self, spins):
            return [(*spins, 1), (*spins, -1)] if len(spins) < 2 else []

        def get_bound(self, spins):
            return -2.0

        def get_value(self, spins):
            return self.fields[0] * spins[0] + self.fields[1] * spins[1] if len(spins) == 2 else None

    try:
        assert lifeline.run(Chain(), workers=1).result.optimum == -1.0
    except lifeline.InputError as error:
        assert_promise(False, str(error), "has changed `fields`" in str(error))


@mark_known_issue("each set-up call compares the whole search twice", is_deterministic=True)
def test_round_does_not_inspect_data_that_no_method_names():
    class Model:
        """`reduction_count` stands for the time of a comparison, and does not depend on the load."""

        reduction_count = 0

        def __getstate__(self):
            Model.reduction_count += 1
            return {}

    class Rounds(lifeline.Search):
        def __init__(self):
            self.model = Model() if HAS_TRIGGER else None

        def set_up(self, context):
            return 0

        def make_root(self, round_index):
            return round_index

        def execute(self, task, context):
            context.add(lifeline.Maximum(Model.reduction_count))

        def set_up_next_round(self, round_index, result, context):
            return round_index + 1 if round_index < 100 else None

    count = lifeline.run(Rounds(), workers=1, compare_with_caller=False).result
    assert_promise(count < 100, f"the model was compared {count} times in 100 rounds", count >= 200)
