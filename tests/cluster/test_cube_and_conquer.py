"""The example that calls CaDiCaL, which is built only if that library is installed."""

import itertools
import random

import pytest

from processes import BIN_DIRECTORY
from test_solvers import run_job

PROGRAM = "cube_and_conquer"
pytestmark = pytest.mark.skipif(not (BIN_DIRECTORY / PROGRAM).exists(), reason="needs libcadical-dev")


def write_formula(directory, clauses):
    variable_count = max(abs(literal) for clause in clauses for literal in clause)
    path = directory / "formula.cnf"
    lines = [" ".join(map(str, [*clause, 0])) for clause in clauses]
    path.write_text("\n".join([f"p cnf {variable_count} {len(clauses)}", *lines]))
    return path


def test_refutes_the_pigeonhole_formula(cluster):
    pigeons = [range(8 * index + 1, 8 * index + 9) for index in range(9)]
    pairs = [(-a, -b) for hole in zip(*pigeons) for a, b in itertools.combinations(hole, 2)]
    path = write_formula(cluster.directory, [*pigeons, *pairs])
    document = run_job(cluster, PROGRAM, path, "--conflict-limit", 100)
    assert document["result"] == {"is_satisfiable": False, "witness": None}
    assert document["statistics"]["task_count"] > 1


def test_finds_a_model_of_a_planted_formula(cluster):
    generator = random.Random(1)
    clauses = []
    while len(clauses) < 900:  # The even variables are true in the planted model.
        clause = [generator.choice([-1, 1]) * variable for variable in generator.sample(range(1, 201), 3)]
        if sum((literal > 0) == (literal % 2 == 0) for literal in clause) in (1, 2):
            clauses.append(clause)
    path = write_formula(cluster.directory, clauses)
    model = set(run_job(cluster, PROGRAM, path, "--conflict-limit", 20)["result"]["witness"])
    assert len({abs(literal) for literal in model}) == len(model) == 200
    assert all(model.intersection(clause) for clause in clauses)


@pytest.mark.parametrize("text", ["", "p cnf 2 1\n1 3 0\n", "p cnf 2 2\n1 2 0\n", "p cnf 2 1\n1 x 0\n"])
def test_malformed_formula_is_refused(cluster, text):
    path = cluster.directory / "formula.cnf"
    path.write_text(text)
    process = cluster.run_process(PROGRAM, "run", path)
    process.assert_exit_code(2)
    assert "parse error" in process.read_stderr()
