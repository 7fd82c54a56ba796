"""Reads of the objects of NetworkX, pymatgen and SciPy are no changes, and nodes adopt `rcParams`.

The libraries here have the names and the attributes of the real ones, which the tests do not require.
"""

import textwrap

import pytest

from support import run_script

LIBRARIES = {
    "networkx/classes/graph.py": """
        import functools
        class EdgeView:
            def __init__(self, graph): self._graph = graph
            def __len__(self): return len(self._graph._edges)
        class Graph:
            def __new__(cls): return object.__new__(cls)
            def __init__(self): self._edges, self.scale = [(0, 1)], 1
            edges = functools.cached_property(lambda self: EdgeView(self))
    """,
    "pymatgen/core/sites.py": """
        class Lattice:
            def __init__(self): self._lll_matrix_mappings, self._inv_matrix = {}, None
            def get_length(self):
                self._inv_matrix = [1]
                return self._lll_matrix_mappings.setdefault(0.75, [2])[0]
        class PeriodicSite:
            def __init__(self): self._lattice, self._frac_coords, self._coords = Lattice(), [1], None
            @property
            def coords(self):
                self._coords = self._coords or [self._lattice.get_length() * self._frac_coords[0]]
                return self._coords
    """,
    "matplotlib/__init__.py": "rcParams = {'font.size': 1, 'backend': 'agg'}",
}

SCRIPT = """
import json, sys
sys.path.insert(0, sys.argv[1])
import lifeline, matplotlib
from networkx.classes.graph import Graph
from pymatgen.core.sites import PeriodicSite

class Reads(lifeline.Search):
    def __init__(self):
        self.graph, self.site = Graph(), PeriodicSite()
    def read(self):
        scale = self.graph.scale * matplotlib.rcParams["font.size"]
        return len(self.graph.edges) * scale * self.site.coords[0]
    def make_root(self):
        return len(self.graph.edges) * self.site.coords[0]
    def execute(self, task, context):
        context.add(task + self.read())

class Rounds(Reads):
    def set_up(self, context):
        return len(self.graph.edges) * self.site.coords[0]
    def set_up_next_round(self, round, result, context):
        {change}
    def make_root(self, round):
        return round

def run_twice():
    self = Reads()
    lifeline.run(self, workers=1, job_dir=sys.argv[1] + "/../job")
    self.read()
    {change}
    return lifeline.run(self, workers=1, job_dir=sys.argv[1] + "/../job").result

try:
    print(json.dumps({expression}))
except lifeline.InputError as error:
    print(json.dumps(str(error)))
"""
CHANGES = ["self.graph._edges.append((1, 2))", "self.graph.scale = 2", "self.site.coords[0] = 3"]


def evaluate_expression(directory, expression, change="pass"):
    for name, source in LIBRARIES.items():
        (path := directory / "site-packages" / name).parent.mkdir(parents=True)
        path.write_text(textwrap.dedent(source))
        for parent in path.relative_to(directory / "site-packages").parents[:-1]:
            (directory / "site-packages" / parent / "__init__.py").touch()
    source = SCRIPT.format(expression=expression, change=change)
    return run_script(directory / "script.py", source, directory / "site-packages")


@pytest.mark.parametrize(
    "expression",
    [
        "lifeline.run(Rounds(), workers=1).result",
        "lifeline.run([Reads(), Reads()], workers=1).result.instances[1].result",
        "run_twice()",
    ],
)
def test_read_that_fills_a_known_cache_is_no_change(tmp_path, expression):
    assert evaluate_expression(tmp_path, expression) == 4


@pytest.mark.parametrize("change", CHANGES)
def test_change_by_set_up_code_after_a_read_is_refused(tmp_path, change):
    outcome = evaluate_expression(tmp_path, "lifeline.run(Rounds(), workers=1).result", change)
    assert "`set_up_next_round` has changed" in outcome


@pytest.mark.parametrize("change", CHANGES)
def test_change_after_a_read_is_another_job(tmp_path, change):
    assert "holds a search with other data" in evaluate_expression(tmp_path, "run_twice()", change)


def test_nodes_adopt_the_parameters_of_matplotlib(tmp_path):
    update = "matplotlib.rcParams.update({'font.size': 10, 'backend': 'pdf'})"
    assert evaluate_expression(tmp_path, f"{update} or lifeline.run(Reads(), workers=1).result") == 22
