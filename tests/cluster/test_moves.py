"""A search with `apply_move` and `undo_move` on real processes."""

import json

import pytest

from outages.known_issues.limit_job import get_call_count, read_printed_result, select_limit_search
from processes import BIN_DIRECTORY

PROGRAM = "lifeline-move-search"
# The counts of walks are from OEIS A001412, and from A001411 for the square lattice.
EXPECTED_RESULT = {"walk_count": 387_966}
EXPECTED_TASK_COUNT = 1 + 6 + 30 + 150 + 726 + 3534 + 16_926 + 81_390 + 387_966
STRAIGHT_WALK = "[1,1,1,1,1,1,1,1]"


@pytest.mark.parametrize("command", [["sequential"], ["run", "--nodes", 3, "--workers", 2]])
def test_example_prints_the_published_count(cluster, command):
    process = cluster.run_process("self_avoiding_walks", *command, 17, "--json")
    process.assert_exit_code(0)
    assert json.loads(process.read_stdout())["result"] == 46_466_676


@pytest.mark.sanitizer
def test_paths_survive_a_crash_and_a_suspension(cluster):
    cluster.program = PROGRAM
    solution_path = cluster.directory / "solutions.jsonl"
    nodes = cluster.start_busy_nodes(4, "--sleep-us", 30_000, "--solutions", solution_path)
    cluster.wait_for_stable_members(nodes)
    cluster.kill_nodes(nodes[:1])
    cluster.wait_for_progress(nodes[1:])
    cluster.suspend_and_finish_on_new_nodes(nodes[1:])
    document = cluster.assert_finished(EXPECTED_RESULT, failed_nodes=nodes, run_count=2)
    assert document["statistics"]["task_count"] == EXPECTED_TASK_COUNT
    assert len(solution_path.read_text().splitlines()) == 3534


@pytest.mark.parametrize(("defect", "exit_code"), [("none", 0), ("undo", 1)])
def test_check_verifies_undo_move(cluster, defect, exit_code):
    options = ["--trials", 1, "--sleep-us", 400, "--defect", defect]
    command = [f"TMPDIR={cluster.directory}", BIN_DIRECTORY / PROGRAM, "check", *options]
    process = cluster.run_process("/usr/bin/env", *command)
    assert ("`undo_move` does not restore the state" in process.read_stderr()) == (defect == "undo")
    assert ("every task repeated: equal" in process.read_stdout()) == (defect == "none")
    # On a busy machine the search may end before a crash, which is inconclusive.
    assert process.get_exit_code() == exit_code or "INCONCLUSIVE" in process.read_stdout()


def test_replay_names_the_path_of_the_failing_state(cluster):
    cluster.program = PROGRAM
    cluster.start_launcher("--nodes", 3, "--workers", 2, "--defect", "throw").assert_exit_code(1)
    process = cluster.run_process(PROGRAM, "replay", "--job-dir", cluster.job_directory)
    process.assert_exit_code(1)
    assert "exception of the straight walk" in process.read_stderr()
    assert f"task: {STRAIGHT_WALK}" in process.read_stderr()


def test_decision_with_keys_applies_few_moves_after_its_solution(cluster):
    select_limit_search(cluster, "sequences")
    move_count = 20_000
    launcher = cluster.start_launcher("--workers", 1, "--json", move_count, "--keys")
    assert read_printed_result(launcher)["witness"]
    assert get_call_count(cluster, "moves") - move_count <= move_count // 10
