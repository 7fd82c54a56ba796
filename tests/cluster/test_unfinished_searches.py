"""A branch-and-bound shows its incumbent and a proven bound while it runs, and after it was stopped."""

import json
import random
import re
import signal

import pytest

from processes import BIN_DIRECTORY, wait_until

PROGRAM = "lifeline-slow-bound-search"  # It takes 20 s on one worker.
LEAF_COUNT = 4096
FREQUENT_CHECKPOINTS = ("--checkpoint-interval-ms", 50)


@pytest.fixture(autouse=True)
def select_program(cluster):
    cluster.program = PROGRAM


def assert_valid_progress(document, optimum):
    value, bound = document["incumbent"]["value"], document["proven_bound"]
    assert value == optimum + abs(document["incumbent"]["witness"] - LEAF_COUNT // 2)
    assert optimum - LEAF_COUNT <= bound <= optimum
    assert document["gap"] == pytest.approx((value - bound) / (max(abs(value), abs(bound)) or 1))


@pytest.mark.sanitizer
def test_bound_is_valid_and_monotonic_under_crashes_and_leaves(cluster):
    throttle_path = cluster.directory / "throttle"  # The job then outlasts the faults.
    throttle_path.touch()
    nodes = cluster.start_nodes(4, *FREQUENT_CHECKPOINTS, "--offset=-7", worker_count=1)
    bounds = []

    def record_bound():
        status = cluster.get_status()
        if status and "gap" in status:
            assert_valid_progress(status, -7)
            bounds.append(status["proven_bound"])
        return cluster.has_ended()

    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        cluster.wait_for_stable_members(nodes)
        cluster.wait_for_status(lambda status: "gap" in status, "a gap")
        record_bound()
        coordinator = cluster.get_coordinator()
        cluster.signal_nodes([coordinator], signal_number)
        record_bound()
        nodes[nodes.index(coordinator)] = cluster.start_node(worker_count=0)
    throttle_path.unlink()
    wait_until(record_bound, "the end of the job")
    assert bounds == sorted(bounds) and len(set(bounds)) > 2
    cluster.assert_finished({"optimum": -7, "witness": LEAF_COUNT // 2})


def test_time_limits_suspend_a_job_that_resumes_exactly(cluster):
    generator = random.Random(1)
    statuses = []
    while not cluster.has_ended():
        options = ["--nodes", 3, "--workers", 2, "--json", "--best", 3, *FREQUENT_CHECKPOINTS]
        time_limit_s = generator.uniform(0.2, 1) + 0.1 * len(statuses)
        process = cluster.start_launcher(*options, "--time-limit-s", f"{time_limit_s:.3f}")
        assert process.wait_for_exit() == (0 if cluster.has_ended() else 75)
        statuses.append(json.loads(process.read_stdout()))
        assert "interrupted" not in process.read_stderr()
    document = statuses.pop()
    assert [solution["witness"] for solution in document["result"]["solutions"]] == [2048, 2047, 2049]
    assert document["statistics"]["task_count"] == 2 * LEAF_COUNT - 1
    assert statuses[-1]["task_count"] > 0 and len(statuses[-1]["solutions"]) == 3
    for status in statuses:
        assert status["state"] == "suspended" and "--time-limit-s" in status["cause"]
        if "gap" in status:
            assert_valid_progress(status, 0)


def test_cancelled_job_keeps_its_progress_and_plots_it(cluster):
    launcher = cluster.start_launcher("--nodes", 2, "--workers", 1, "--offset", 5000, "--window", 2)
    timeline_path = cluster.job_directory / "timeline.jsonl"
    running_status = cluster.wait_for_status(lambda status: "gap" in status, "a gap")
    wait_until(lambda: "proven_bound" in timeline_path.read_text(), "a sample with the bound")
    cluster.run_tool("cancel").assert_exit_code(0)
    launcher.assert_exit_code(1)
    status = cluster.get_status()
    assert_valid_progress(status, 5000)
    assert status["state"] == "cancelled" and status["task_count"] > 0
    assert status["solutions"][0] == status["incumbent"]
    assert status["incumbent"]["value"] <= running_status["incumbent"]["value"]
    for text in (launcher.read_stdout(), cluster.run_tool("status").read_stdout()):
        assert f"witness: {status['incumbent']['witness']}\nproven_bound: " in text
    cluster.run_tool("report", "--output", cluster.directory / "report.html").assert_exit_code(0)
    assert re.search("Objective value.*proven bound", (cluster.directory / "report.html").read_text())


@pytest.mark.sanitizer
@pytest.mark.parametrize("signal_name", ["INT", "TERM"])
def test_sequential_search_reports_after_a_signal(cluster, signal_name):
    options = ["--preserve-status", "--signal", signal_name, 2, BIN_DIRECTORY / PROGRAM]
    process = cluster.run_process("/usr/bin/timeout", *options, "sequential", "--json")
    process.assert_exit_code(1)
    document = json.loads(process.read_stdout())
    assert document["state"] == "cancelled" and document["statistics"]["task_count"] > 0
    assert_valid_progress(document, 0)
    assert "crashed" not in process.read_stderr()


def test_witness_that_is_too_large_for_reports_leaves_its_value_and_the_bound(cluster):
    cluster.program = "frontier-search"
    cluster.start_nodes(2, 40, "--task-us", 20_000, "--witness-size", 5 << 20, "--prune", worker_count=1)
    status = cluster.wait_for_status(lambda status: "gap" in status, "a gap")
    assert status["proven_bound"] == 40 < status["incumbent"]["value"]
    assert status["incumbent"]["witness"] is None
    cluster.kill_processes()


def test_suspended_job_shows_the_incumbent_of_its_snapshot(cluster):
    # Each leaf of one worker's search is better than the last, so the task count determines the incumbent.
    depth = 40
    incumbent_count = 0

    def run_until_time_limit():
        nonlocal incumbent_count
        options = ["--job-dir", cluster.job_directory, "--nodes", 1, "--workers", 1, "--time-limit-s", 1.3]
        process = cluster.run_process("frontier-search", "run", *options, "--json", depth, "--task-us", 1000)
        process.assert_exit_code(75)
        status = json.loads(process.read_stdout())
        # On a loaded host, the time limit can expire before the first leaf.
        next_index = status["incumbent"]["witness"]["index"] + 1 if "incumbent" in status else 0
        assert status["task_count"] < sum((next_index >> level) + 1 for level in range(depth + 1))
        incumbent_count += "incumbent" in status
        return incumbent_count == 4

    wait_until(run_until_time_limit, "four suspensions with an incumbent")


@pytest.mark.parametrize("function_name", ["make_search", "find_initial_solution", "task"])
@pytest.mark.parametrize("command, exit_code", [("sequential", 1), ("run", 75), ("node", 75)])
def test_time_limit_holds_inside_user_code(cluster, function_name, command, exit_code):
    options = [] if command == "sequential" else ["--job-dir", cluster.job_directory, "--workers", 1]
    process = cluster.start_process(PROGRAM, command, *options, "--hang", function_name, "--time-limit-s", 1)
    process.assert_exit_code(exit_code, timeout_s=6)
    if function_name == "task" and command != "node":
        assert process.read_stdout().startswith("value: 2048\nwitness: 0\n")


def test_terminated_launcher_with_a_temporary_directory_awaits_no_replacement(cluster):
    command = [BIN_DIRECTORY / PROGRAM, "run", "--nodes", 2, "--workers", 1]
    process = cluster.start_process("/usr/bin/env", f"TMPDIR={cluster.directory}", *command)
    wait_until(lambda: list(cluster.directory.glob("lifeline-job-*/progress.json")), "a running job")
    process.send_signal(signal.SIGTERM)
    process.assert_exit_code(75, timeout_s=5)


def test_check_fails_for_a_bound_that_a_visited_solution_refutes(cluster):
    process = cluster.run_process(PROGRAM, "check", "--bound-error", 9000)
    process.assert_exit_code(1)
    assert "`get_bound` returned 4904 for a state at depth 11" in process.read_stderr()


def test_option_of_the_program_replaces_that_of_the_library(cluster):
    process = cluster.run_process(PROGRAM, "sequential", "--gap", 5, "--target", 9000)
    assert "value: 2053\n" in process.read_stdout()
