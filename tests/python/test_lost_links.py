"""The first tasks show that a result needs what a copy or a new process lacks, although each only adds 1."""

import dataclasses
import functools
import math
import time

import numpy
import pytest

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue


class Site:
    pass


@functools.cache
def get_site(x, y):
    site = Site()
    site.x, site.y = x, y
    return site


class Walks(lifeline.Enumeration):
    def make_root(self):
        return (get_site(0, 0),)

    def make_children(self, path):
        steps = [(1, 0), (-1, 0), (0, 1), (0, -1)] if len(path) < 8 else []
        neighbors = [get_site(path[-1].x + x, path[-1].y + y) for x, y in steps]
        return [(*path, site) for site in neighbors if site not in path]

    def visit(self, path):
        return 1


class Occupations(lifeline.Enumeration):
    def __init__(self, uses_view):
        self.uses_view = uses_view

    def make_root(self):
        grid = numpy.zeros(12, int)
        return grid, grid[1:-1], 0

    def make_children(self, state):
        grid, interior, first_site = state
        interior = interior if self.uses_view else grid[1:-1]
        for site in range(first_site, 10):
            interior[site] = 1
            yield grid, interior, site + 1
            interior[site] = 0

    def visit(self, state):
        return int(state[0].sum())


class Vacancies(lifeline.Enumeration):
    def __init__(self, uses_identity):
        self.uses_identity = uses_identity

    def make_root(self):
        return ()

    def make_children(self, charges):
        return [(*charges, charge) for charge in (1.0, math.nan)] if len(charges) < 6 else []

    def visit(self, charges):
        return charges.count(math.nan) if self.uses_identity else sum(map(math.isnan, charges))


class StringVacancies(lifeline.Enumeration):
    marker = "empty site"

    def make_root(self):
        return ()

    def make_children(self, charges):
        return [(*charges, charge) for charge in (1, self.marker)] if len(charges) < 6 else []

    def visit(self, charges):
        return sum(charge is self.marker for charge in charges)


@dataclasses.dataclass(frozen=True, eq=False)
class FrozenSite:
    index: int


class Orders(lifeline.Enumeration):
    @functools.cached_property
    def sites(self):
        return tuple(map(FrozenSite, range(6)))

    def make_root(self):
        return ()

    def make_children(self, path):
        return [(*path, site) for site in self.sites if site not in path] if len(path) < 5 else []

    def visit(self, path):
        time.sleep(0.001)
        return int(len(path) == 5)


class WorkerOrders(Orders):
    sites = ()

    def make_worker(self):
        self.sites = tuple(map(FrozenSite, range(6)))


@pytest.mark.parametrize(
    "search",
    [Walks(), WorkerOrders(), Occupations(True), Vacancies(True), StringVacancies()],
    ids=["site", "frozen_site", "view", "nan", "string"],
)
def test_search_that_needs_a_link_between_objects_is_refused(search):
    with pytest.raises(lifeline.InputError, match="depends on the identity of an object in a task"):
        lifeline.run(search, workers=2)


@pytest.mark.parametrize(
    "search, result", [(Occupations(False), 5120), (Vacancies(False), 321), (Orders(), 720)]
)
def test_search_that_only_holds_such_objects_is_exact(search, result):
    assert lifeline.run(search, workers=2).result == result


class LateView(lifeline.Search):
    """A chain of slow tasks. The last one writes to a view, and reads its array."""

    def make_root(self):
        grid = numpy.zeros(3, int)
        return grid, grid[1:], 100

    def execute(self, task, context):
        grid, interior, remaining_count = task
        time.sleep(0.01)
        if remaining_count:
            return context.spawn((grid, interior, remaining_count - 1))
        (interior if HAS_TRIGGER else grid)[0] = 1
        context.add(int(grid.sum()))


@mark_known_issue("only the first tasks are compared", is_deterministic=True)
def test_link_that_only_a_late_task_needs_is_refused():
    try:
        result = lifeline.run(LateView(), workers=1).result
    except lifeline.InputError as error:
        assert "depends on the identity of an object in a task" in str(error)
    else:
        assert_promise(result == 1, "the view has lost its array", result == 0)


class RowPairs(lifeline.Search):
    """The plain recursion would overwrite the scratch memory of a parent."""

    def __init__(self):
        self.rows, self.scratch = numpy.zeros((2, 2)), [0]

    def make_root(self):
        return 0, self.rows[0], self.rows[1]

    def execute(self, task, context):
        context.add(1)
        self.scratch[0] = task[0] + 1
        for _ in range(2 * (task[0] < 5)):
            context.spawn((self.scratch[0], self.rows[0], self.rows[1]))


def test_views_without_common_elements_need_no_link():
    assert lifeline.run(RowPairs(), workers=2).result == 63


class DistinctNumbers(lifeline.Enumeration):
    def make_root(self):
        return -1

    def make_children(self, index):
        return range(50) if index < 0 else []

    def get_key(self, index):
        return str(numpy.array([index / 1000]))

    def visit(self, index):
        return 1


def test_keys_that_depend_on_a_setting_of_the_caller_are_refused():
    assert lifeline.run(DistinctNumbers(), workers=2).result == 51
    with numpy.printoptions(precision=2), pytest.raises(lifeline.InputError, match="distinct_key_count"):
        lifeline.run(DistinctNumbers(), workers=2)
