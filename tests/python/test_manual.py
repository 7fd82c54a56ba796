"""The programs of the Python pages."""

import itertools
import re
import subprocess
import sys

import numpy
import pytest

import lifeline
from cation_orderings import Orderings
from processes import REPOSITORY_DIRECTORY


@pytest.mark.parametrize(
    ("page", "example"), [("python.md", "n_queens.py"), ("python-tutorial.md", "cation_orderings.py")]
)
def test_quoted_definitions_equal_the_example(page, example):
    blocks = re.findall(
        r"^```python\n(.*?)^```$", (REPOSITORY_DIRECTORY / "docs" / page).read_text(), re.M | re.S
    )
    definitions = [block for block in blocks if re.search(r"^(class|def) ", block, re.M)]
    source = (REPOSITORY_DIRECTORY / "python/examples" / example).read_text()
    assert definitions and all(definition in source for definition in definitions)


def test_script_of_the_readme_prints_its_result(tmp_path):
    readme = (REPOSITORY_DIRECTORY / "README.md").read_text()
    (script,) = re.findall(r"^```python\n(.*?)^```$", readme, re.M | re.S)
    (tmp_path / "queens.py").write_text(script)
    process = subprocess.run([sys.executable, tmp_path / "queens.py"], stdout=subprocess.PIPE, check=True)
    assert process.stdout == b"14200\n"


def test_orderings_equal_those_of_an_enumeration():
    couplings = numpy.random.default_rng(1).normal(size=(14, 14))
    couplings += couplings.T
    spins = numpy.array([spins for spins in itertools.product([-1, 1], repeat=14) if sum(spins) == 0])
    energies = numpy.sort(((spins @ couplings) * spins).sum(axis=1)) - 100
    solutions = lifeline.run(Orderings(couplings, -100), best=20, workers=2).result.solutions
    assert [solution.value for solution in solutions] == pytest.approx(energies[:20])
    assert len({solution.witness for solution in solutions}) == 20
