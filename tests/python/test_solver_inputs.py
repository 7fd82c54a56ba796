"""The solvers on arrays, against exhaustive enumeration."""

import itertools

import numpy
import pytest

import lifeline


@pytest.fixture(name="convert_matrix", params=["array", "list", "csr_matrix", "coo_array"])
def select_matrix_type(request):
    """Debian's SciPy would replace the Boost headers of the build, so only a conda environment has it."""
    if request.param in ("array", "list"):
        return numpy.asarray if request.param == "array" else numpy.ndarray.tolist
    return getattr(pytest.importorskip("scipy.sparse"), request.param)


def test_clique_lists_row_indices(convert_matrix):
    adjacency = numpy.triu(numpy.random.default_rng(1).random((12, 12)) < 0.6, 1)
    cliques = [
        list(vertices)
        for size in range(1, 13)
        for vertices in itertools.combinations(range(12), size)
        if all(adjacency[pair] for pair in itertools.combinations(vertices, 2))
    ]
    result = lifeline.run(lifeline.Clique(convert_matrix(adjacency)), workers=1, window=0).result
    assert [solution.witness for solution in result.solutions] == [
        clique for clique in cliques if len(clique) == len(cliques[-1])
    ]


def test_vertex_without_edges_is_a_clique():
    result = lifeline.run(lifeline.Clique(numpy.zeros((3, 3))), workers=1, window=0).result
    assert [solution.witness for solution in result.solutions] == [[0], [1], [2]]


def test_ising_minimizes_the_quadratic_form(convert_matrix):
    couplings = numpy.random.default_rng(1).normal(size=(10, 10)) * (1 - numpy.eye(10))
    couplings[0, 1] = 1.25e-7
    energies = [
        spins @ couplings @ spins for spins in numpy.array(list(itertools.product([1, -1], repeat=10)))
    ]
    result = lifeline.run(lifeline.Ising(convert_matrix(couplings)), workers=1).result
    assert result.optimum == pytest.approx(min(energies)) == result.witness @ couplings @ result.witness


def test_knapsack_takes_arrays_and_an_initial_solution():
    search = lifeline.Knapsack(numpy.array([60, 100, 120]), numpy.array([10.0, 20.0, 30.0]), numpy.int64(50))
    assert lifeline.run(search, workers=1).result == {"optimum": 220, "witness": [1, 2]}
    assert lifeline.run(search, workers=1, initial_solution=[0, 2], objective_limit=200).result.optimum == 220


@pytest.mark.parametrize(
    ("make_search", "message"),
    [
        (lambda: lifeline.Clique(numpy.zeros((2, 3))), "square"),
        (lambda: lifeline.Ising(numpy.eye(2)), "diagonal"),
        (lambda: lifeline.Ising([[0, numpy.nan], [0, 0]]), "NaN"),
        (lambda: lifeline.Knapsack([1], [0.5], 1), "a weight must be an integer"),
        (lambda: lifeline.Knapsack([1], [1, 2], 1), "weights has 2"),
    ],
)
def test_invalid_input_is_refused(make_search, message):
    with pytest.raises(ValueError, match=message):
        make_search()
