"""The examples, and the features of the programming interface on real nodes."""

import json
import signal
from collections import Counter

import pytest


def run_for_result(cluster, program, *arguments):
    process = cluster.run_process(program, *arguments, "--json")
    process.assert_exit_code(0)
    return json.loads(process.read_stdout())["result"]


@pytest.mark.parametrize("command", [["sequential"], ["run", "--nodes", 3, "--workers", 2]])
def test_examples_print_the_known_answers(cluster, command):
    for size, solution_count in [(1, 1), (3, 0), (12, 14200)]:
        assert run_for_result(cluster, "n_queens", *command, size) == solution_count
    assert run_for_result(cluster, "iterative_deepening", *command, 191)["length"] == 11


@pytest.mark.parametrize(("size", "animal_count", "tree_count"), [(1, 1, 1), (13, 1903890, 942651)])
def test_lattice_animals_have_the_published_counts(cluster, size, animal_count, tree_count):
    """The counts are from OEIS A001168 and A066158. A tree has size - 1 contacts."""
    result = run_for_result(cluster, "lattice_animals", "run", "--nodes", 3, "--workers", 2, size)
    assert result["animal_count"] == animal_count
    assert result["contacts"][str(size - 1)] == tree_count


def test_problem_without_a_subcommand_is_refused(cluster):
    process = cluster.run_process("n_queens", 8)
    process.assert_exit_code(2)
    assert "a subcommand is required" in process.read_stderr()
    assert "sequential" in process.read_stderr()


@pytest.mark.parametrize("arguments", [[], ["0"], ["33"], ["eight"]])
def test_bad_board_size_is_refused(cluster, arguments):
    process = cluster.run_process("n_queens", "run", *arguments)
    process.assert_exit_code(2)
    assert "size" in process.read_stderr()


@pytest.mark.parametrize(
    ("task_count", "round_count", "key_count", "options"),
    [
        pytest.param(100, 600, 7, ["--task-ns", 500_000], id="rounds"),
        pytest.param(3_000_000, 1, 100_000, ["--task-ns", 10_000], id="large_map"),
        pytest.param(2_000_000, 1, 0, ["--task-ns", 10_000, "--child-count", 2_000_000], id="wide_root"),
        pytest.param(
            20_000_000, 1, 0, ["--long-task-period", 200_000, "--long-task-ns", 300_000_000], id="long_tasks"
        ),
    ],
)
def test_search_survives_the_founder(cluster, task_count, round_count, key_count, options):
    cluster.program = "synthetic-search"
    options = [*options, "--task-count", task_count, "--round-count", round_count, "--key-count", key_count]
    (founder,) = cluster.start_busy_nodes(1, *options, worker_count=1)
    joiners = cluster.start_busy_nodes(3, worker_count=1)
    cluster.wait_for_stable_members([founder, *joiners])
    cluster.signal_nodes([founder], signal.SIGKILL)
    cluster.start_nodes(1, worker_count=8)
    expected_result = {
        "index_sum": task_count * (task_count - 1) // 2,
        "key_count": key_count,
        "total_count": task_count if key_count else 0,
        "indices": [],
    }
    assert cluster.assert_finished(expected_result)["statistics"]["task_count"] == task_count * round_count


def test_long_tasks_reach_a_node_whose_lifelines_are_busy(cluster):
    """The root's node is no lifeline of one node, and the two that are have no task to spare."""
    trace_path = cluster.directory / "tasks.txt"
    problem = ["--task-count", 17, "--child-count", 16, "--task-ns", 2 * 10**9, "--sleep"]
    layout = ["--nodes", 4, "--workers", 4]
    run_for_result(cluster, "synthetic-search", "run", *layout, *problem, "--trace-file", trace_path)
    tasks = [line.split() for line in trace_path.read_text().splitlines()]
    task_counts = Counter(pid for index, pid, _ in tasks if index != "0")
    assert list(task_counts.values()) == [4, 4, 4, 4]
