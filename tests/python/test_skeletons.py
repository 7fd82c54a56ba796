"""The skeletons and their options, against exhaustive enumeration."""

import itertools
import math
import random

import numpy
import pytest

import lifeline
from processes import wait_until
from support import get_throttle_path, run_with_faults, throttle_task


class Subsets(lifeline.BranchAndBound):
    """A knapsack. A state is the next index and the chosen indices. To minimize, profits are negated."""

    def __init__(self, item_count, goal="maximize", value_type=int):
        generator = random.Random(1)
        self.goal, self.value_type = goal, value_type
        self.sign = 1 if goal == "maximize" else -1
        self.profits = numpy.array([generator.randrange(100, 1000) for _ in range(item_count)])
        self.weights = [generator.randrange(100, 1000) for _ in range(item_count)]
        self.capacity = sum(self.weights) // 2

    def evaluate_witness(self, chosen):
        is_feasible = sum(self.weights[index] for index in chosen) <= self.capacity
        return self.sign * self.profits[list(chosen)].sum() if is_feasible else None

    def make_root(self):
        return 0, ()

    def make_children(self, state):
        index, chosen = state
        if index < len(self.weights):
            yield index + 1, (*chosen, index)
            yield index + 1, chosen

    def get_value(self, state):
        throttle_task()
        return self.evaluate_witness(state[1]) if state[0] == len(self.weights) else None

    def get_bound(self, state):
        value = self.evaluate_witness(state[1])
        index = state[0]
        return -self.sign * math.inf if value is None else value + self.sign * self.profits[index:].sum()

    def get_witness(self, state):
        return state[1]

    def list_solutions(self):
        indices = range(len(self.weights))
        subsets = [
            subset for size in range(len(indices) + 1) for subset in itertools.combinations(indices, size)
        ]
        solutions = [
            {"value": value, "witness": subset}
            for subset in subsets
            if (value := self.evaluate_witness(subset)) is not None
        ]
        return sorted(solutions, key=lambda solution: (-self.sign * solution["value"], solution["witness"]))


def run_search(search, **options):
    return lifeline.run(search, nodes=2, workers=1, **options).result


@pytest.mark.parametrize("goal", ["minimize", "maximize"])
@pytest.mark.parametrize("value_type", [int, float])
def test_best_solutions_equal_those_of_an_enumeration(goal, value_type):
    search = Subsets(12, goal, value_type)
    result = run_search(search, best=7)
    assert result.solutions == search.list_solutions()[:7]
    assert type(result.optimum) is value_type and result.witness == result.solutions[0].witness


def test_best_solutions_are_exact_under_faults(tmp_path):
    search = Subsets(17)
    assert run_with_faults(search, tmp_path / "job", best=20).result.solutions == search.list_solutions()[:20]


def test_options_of_branch_and_bound():
    search = Subsets(12)
    solutions = search.list_solutions()
    optimum = solutions[0]["value"]
    assert run_search(search, window=100).solutions == [
        entry for entry in solutions if entry["value"] >= optimum - 100
    ]
    assert run_search(search, deterministic=True) == {"optimum": optimum, "witness": solutions[0]["witness"]}
    assert run_search(search, target=optimum - 500).value >= optimum - 500
    assert run_search(search, objective_limit=optimum + 1).is_found is False
    assert run_search(search, order="best-first", best=5).solutions == solutions[:5]
    result = run_search(search, gap=0.2)
    assert 0.8 * result.proven_bound <= result.value <= optimum <= result.proven_bound
    assert (
        run_search(search, initial_solution=solutions[3]["witness"], target=0).witness
        == solutions[3]["witness"]
    )
    with pytest.raises(lifeline.InputError, match="not a solution"):
        run_search(search, initial_solution=tuple(range(12)))
    with pytest.raises(lifeline.InputError, match="cannot be combined"):
        run_search(search, best=2, window=1)


def test_running_job_takes_a_proposed_solution(tmp_path):
    search = Subsets(17)
    best_solution = search.list_solutions()[0]
    get_throttle_path().touch()
    job = lifeline.submit(search, job_dir=tmp_path / "job", workers=1)
    with pytest.raises(lifeline.JobError, match="not a solution"):
        job.propose(tuple(range(17)))
    job.propose(best_solution["witness"])
    wait_until(lambda: job.get_status(30).get("incumbent") == best_solution, "the proposed incumbent")
    job.cancel()


def test_unfinished_search_shows_its_solutions_and_bound(tmp_path):
    search = Subsets(17)
    get_throttle_path().touch()
    job = lifeline.submit(search, job_dir=tmp_path / "job", workers=1, best=3)
    wait_until(lambda: len(job.get_status(30).get("solutions", [])) == 3, "three solutions")
    job.cancel()
    status = job.get_status(30)
    assert status.incumbent == status.solutions[0] and status.proven_bound > status.incumbent.value
    assert all(search.evaluate_witness(solution.witness) == solution.value for solution in status.solutions)


def test_result_file_is_an_initial_solution(tmp_path):
    witness = run_search(Subsets(10), job_dir=tmp_path / "job").witness
    assert run_search(Subsets(10), initial_solution=tmp_path / "job/result.json", target=0).witness == witness


class Paths(lifeline.BranchAndBound):
    """The cheapest monotone path through a grid, which has too many paths for a search without keys."""

    costs = numpy.random.default_rng(1).integers(1, 10, (20, 20))

    def make_root(self):
        return 0, 0, 0

    def make_children(self, state, threshold):
        row, column, cost = state
        children = [
            (*cell, cost + self.costs[cell])
            for cell in [(row + 1, column), (row, column + 1)]
            if max(cell) < 20
        ]
        return [child for child in children if child[2] <= threshold]

    def get_value(self, state):
        return state[2] if state[:2] == (19, 19) else None

    def get_bound(self, state):
        return state[2]

    def get_key(self, state):
        return state[:2]

    def get_cost(self, state):
        return state[2]

    def find_initial_solution(self):
        return 1000, "a detour"


def test_dominated_states_are_dropped():
    least_costs = numpy.full((21, 21), math.inf)
    least_costs[0, 1] = -Paths.costs[0, 0]
    for row, column in itertools.product(range(20), repeat=2):
        least_costs[row + 1, column + 1] = Paths.costs[row, column] + min(
            least_costs[row, column + 1], least_costs[row + 1, column]
        )
    assert run_search(Paths()).optimum == least_costs[20, 20]
    assert run_search(Paths(), target=1000).witness == "a detour"
    with pytest.raises(lifeline.InputError, match="get_cost"):
        run_search(Paths(), best=2)
    with pytest.raises(lifeline.InputError, match="evaluate_witness"):
        run_search(Paths(), initial_solution="a detour")


@pytest.mark.parametrize(
    ("value_type", "value", "error_type"),
    [
        (float, 2**53 + 1, OverflowError),
        (float, numpy.int64(2**53 + 1), OverflowError),
        (float, "1", TypeError),
        (int, 0.5, TypeError),
        (int, 2**63, OverflowError),
    ],
)
def test_value_that_would_be_rounded_is_refused(value_type, value, error_type):
    class Rounded(Subsets):
        def get_value(self, state):
            return value

    with pytest.raises(error_type, match="an objective value must be"):
        run_search(Rounded(2, value_type=value_type))


def test_infinite_values_are_floats():
    class Unbounded(Subsets):
        def get_value(self, state):
            return math.inf

        def get_bound(self, state):
            return math.inf

    result = run_search(Unbounded(1, value_type=float), best=1)
    assert result.optimum == result.solutions[0].value == math.inf


class Partitions(lifeline.Enumeration):
    """A state is the remainder and the parts so far."""

    def make_root(self):
        return 12, ()

    def make_children(self, state):
        remainder, parts = state
        return [(remainder - part, (*parts, part)) for part in range(1, min(parts[-1:] + (remainder,)) + 1)]

    def visit(self, state):
        return 1 if state[0] == 0 else None

    def get_solution(self, state):
        return state[1] if state[0] == 0 else None


class KeyedPartitions(Partitions):
    def make_children(self, state):
        remainder, parts = state
        return [(remainder - part, tuple(sorted((*parts, part)))) for part in range(1, remainder + 1)]

    def get_key(self, state):
        return state


@pytest.mark.parametrize("search", [Partitions(), KeyedPartitions()])
def test_enumeration_counts_and_lists_partitions(search, tmp_path):
    assert run_search(search, solutions=tmp_path / "solutions") == 77
    lines = (tmp_path / "solutions").read_text().splitlines()
    assert len(set(lines)) == len(lines) == 77 and "[6,6]" in lines


class Placement(lifeline.Decision):
    def __init__(self, size):
        self.size = size

    def make_root(self):
        return ()

    def make_children(self, columns):
        for column in range(self.size):
            if all(abs(column - other) not in (0, len(columns) - row) for row, other in enumerate(columns)):
                yield (*columns, column)

    def is_solution(self, columns):
        return len(columns) == self.size


def test_decision_finds_a_solution_if_there_is_one():
    assert run_search(Placement(3)) == {"is_found": False, "witness": None}
    columns = run_search(Placement(15)).witness
    assert all(
        len({column + slope * row for row, column in enumerate(columns)}) == 15 for slope in (-1, 0, 1)
    )
