"""A call that only reads an object of a library may fill a cache in it, or may really change it."""

import pytest

from outages.known_issues.known_issue import assert_promise, mark_known_issue
from support import run_script

LIBRARY = """
import random
settings = {"resolution": 100}
class Graph:
    def __init__(self):
        self._edges, self._degrees = [(0, 1), (1, 2)], None
    def add_edge(self, *edge):
        self._edges.append(edge or (0, random.random()))
        self._degrees = None
    def get_degree(self, vertex):
        self._degrees = self._degrees or [sum(index in edge for edge in self._edges) for index in range(3)]
        return self._degrees[vertex]
"""

SCRIPT = """
import json, sys, time
sys.path.insert(0, sys.argv[1])
import graphs, lifeline

class Walks(lifeline.BranchAndBound):
    def __init__(self):
        self.graph = graphs.Graph()
    def make_root(self):
        {root_statement}
        return ()
    def find_initial_solution(self):
        {solution_statement}
    def make_children(self, walk):
        return [(*walk, 0), (*walk, 2)] if len(walk) < 8 else []
    def get_bound(self, walk):
        return 0
    def get_value(self, walk):
        time.sleep(0.001)
        return sum(map(self.graph.get_degree, walk)) if len(walk) == 8 else None

def solve():
    {solve_statement}

try:
    print(json.dumps(solve()))
except lifeline.InputError as error:
    print(json.dumps(str(error)))
"""


def solve_walks(
    directory,
    root_statement="pass",
    solution_statement="pass",
    solve_statement="return lifeline.run(Walks(), nodes=2, workers=2).result.optimum",
):
    """Return the optimum, which a worker with the initial graph would lower to 8, or the refusal."""
    (library_directory := directory / "site-packages").mkdir()
    (library_directory / "graphs.py").write_text(LIBRARY)
    source = SCRIPT.format(
        root_statement=root_statement, solution_statement=solution_statement, solve_statement=solve_statement
    )
    return run_script(directory / "script.py", source, library_directory)


@pytest.mark.parametrize(
    "root_statement, solution_statement, optimum",
    [
        ("self.graph.get_degree(0)", "pass", 8),
        ("pass", "return 99 * self.graph.get_degree(0), ()", 8),
        ("self.graph.add_edge(0, 2)", "pass", 16),
        ("self.graph.add_edge(0, 2)", "self.graph.add_edge(0, 2)", 24),
    ],
)
def test_first_methods_may_change_an_object_of_a_library(
    tmp_path, root_statement, solution_statement, optimum
):
    assert solve_walks(tmp_path, root_statement, solution_statement) == optimum


def test_random_change_of_an_object_of_a_library_is_refused(tmp_path):
    assert "`make_root` has changed `graph`" in solve_walks(tmp_path, "self.graph.add_edge()")


def test_change_that_differs_only_in_the_workers_is_refused(tmp_path):
    statement = "self.graph.add_edge(0, 2 if 'LIFELINE_PYTHON_LOCATIONS' in __import__('os').environ else 1)"
    assert "not in the same way in each process" in solve_walks(tmp_path, statement)


@mark_known_issue("instances may share the changed object, so no worker repeats", is_deterministic=True)
def test_roots_of_a_list_may_fill_the_cache_of_a_library(tmp_path):
    statement = "return [line.result.optimum for line in lifeline.run([Walks(), Walks()]).result.instances]"
    outcome = solve_walks(tmp_path, "self.graph.get_degree(0)", solve_statement=statement)
    assert_promise(outcome == [8, 8], outcome, "make it once in `__init__` too" in str(outcome))


def solve_twice(directory, statement):
    call = f"lifeline.run(search, workers=2, job_dir='{directory}/job').result.optimum"
    return solve_walks(directory, solve_statement=f"search = Walks(); {call}; {statement}; return {call}")


def test_changed_object_of_a_library_is_another_job(tmp_path):
    assert "holds a search with other data" in solve_twice(tmp_path, "search.graph.add_edge(0, 2)")


@mark_known_issue("a private cache cannot be told from data", is_deterministic=True)
def test_private_cache_of_a_library_is_no_part_of_the_job(tmp_path):
    outcome = solve_twice(tmp_path, "search.graph.get_degree(0)")
    assert_promise(outcome == 8, outcome, "holds a search with other data" in str(outcome))


@mark_known_issue("each setting that the source names is compared", is_deterministic=True)
def test_caller_may_change_a_setting_of_a_library_that_no_task_reads(tmp_path):
    statement = "graphs.settings['resolution'] = 150; return lifeline.run(Walks(), workers=2).result.optimum"
    outcome = solve_walks(tmp_path, solve_statement=statement)
    assert_promise(outcome == 8, outcome, "the caller's value of graphs.settings.resolution" in str(outcome))
