"""After the rollback of a task that has stored a bound, the result is exact or the job names the cause."""

import json
import signal
import time

import pytest

from processes import BIN_DIRECTORY, wait_until
from scripted_job import start_script, wait_for_blocked_task

PROGRAM = "lifeline-repeated-search"
OPTIMUM = [0, 105]
# Longer than a bound takes to spread, so that the repeated task can find it on any node.
SPREAD_TIME_S = 0.2


def start_blocked_proposer(cluster, pattern):
    """Return the node whose task has stored the optimum and cannot commit, and the other nodes."""
    cluster.program = PROGRAM
    arguments = [pattern, "--control", cluster.directory, "--solutions", cluster.directory / "costs"]
    nodes = cluster.start_nodes(4, *arguments, "--lease-ms", 1000)
    cluster.wait_for_stable_members(nodes)
    (cluster.directory / "start").touch()
    path = cluster.directory / "proposer"
    pid = int(wait_until(lambda: path.exists() and path.read_text(), "the first execution of the optimum"))
    time.sleep(SPREAD_TIME_S)
    proposer = next(node for node in nodes if node.pid == pid)
    return proposer, [node for node in nodes if node is not proposer]


def assert_optimum_found(cluster, run_count=1):
    cluster.assert_finished({"optimum": OPTIMUM}, run_count=run_count)
    assert min(map(json.loads, (cluster.directory / "costs").read_text().splitlines())) == OPTIMUM[0]


@pytest.mark.parametrize(
    "pattern", ["propose", "update", "real", "tolerance", "cached_record", "heuristic", "claim"]
)
def test_witness_survives_a_crash(cluster, pattern):
    proposer, _ = start_blocked_proposer(cluster, pattern)
    cluster.kill_nodes([proposer])
    assert_optimum_found(cluster)


@pytest.mark.parametrize("pattern", ["gap", "gap_by_cached_record"])
def test_result_of_a_search_with_a_gap_stays_within_it_after_a_crash(cluster, pattern):
    proposer, _ = start_blocked_proposer(cluster, pattern)
    cluster.wait_for_status(lambda status: status["task_count"] >= 2, "the commit of the other task")
    cluster.kill_nodes([proposer])
    assert cluster.wait_for_result()["result"]["optimum"][0] in (82, 90)


def test_witness_survives_a_leave(cluster):
    proposer, _ = start_blocked_proposer(cluster, "tolerance")
    cluster.signal_nodes([proposer], signal.SIGTERM)
    assert_optimum_found(cluster)


def test_witness_survives_an_eviction(cluster):
    proposer, _ = start_blocked_proposer(cluster, "tolerance")
    cluster.signal_nodes([proposer], signal.SIGSTOP)
    cluster.wait_for_result()
    proposer.send_signal(signal.SIGCONT)
    assert_optimum_found(cluster)


def restart_from_snapshot(cluster, pattern):
    proposer, other_nodes = start_blocked_proposer(cluster, pattern)
    cluster.run_tool("snapshot").assert_exit_code(0)
    cluster.kill_nodes([proposer, *other_nodes])
    return cluster.start_node()


def test_witness_survives_a_restart_from_a_snapshot(cluster):
    restart_from_snapshot(cluster, "tolerance")
    assert_optimum_found(cluster, run_count=2)


def assert_failed_for_object(cluster, name):
    result = cluster.wait_for_result()
    assert result["state"] == "failed", result
    assert result["error"].startswith("rolled_back_update_read: ")
    assert f'"{name}' in result["error"]


@pytest.mark.parametrize(
    ("pattern", "name"), [("read_register", "integer"), ("read_record", "record"), ("distance", "distance/")]
)
def test_read_of_a_rolled_back_update_fails_the_job(cluster, pattern, name):
    proposer, _ = start_blocked_proposer(cluster, pattern)
    cluster.kill_nodes([proposer])
    assert_failed_for_object(cluster, name)


@pytest.mark.parametrize("has_crash", [False, True])
@pytest.mark.parametrize(
    "suffix", ["", "_with_second_creation", "_with_worse_update", "_with_pending_creation"]
)
def test_update_with_the_value_of_the_creation_is_guarded(cluster, suffix, has_crash):
    start_script(cluster, 5, f"created_register{suffix}")
    node = wait_for_blocked_task(cluster)
    cluster.kill_nodes([node] if has_crash else [])
    (cluster.directory / "release").touch()
    if has_crash:
        assert_failed_for_object(cluster, "best")
    else:
        assert cluster.wait_for_result()["result"] == 1


def test_read_of_a_rolled_back_update_is_detected_after_a_restart(cluster):
    restart_from_snapshot(cluster, "read_register")
    assert_failed_for_object(cluster, "integer")


@pytest.mark.parametrize("pattern", ["read_register", "read_record", "distance"])
def test_read_of_an_update_that_commits_later_is_accepted(cluster, pattern):
    start_blocked_proposer(cluster, pattern)
    (cluster.directory / "proposer").unlink()
    assert_optimum_found(cluster)


@pytest.mark.parametrize("command", ["sequential", "run"])
@pytest.mark.parametrize(
    ("pattern", "expected_message"),
    [("client", "lifeline::Client cannot be used in a task"), ("insert_if_new", "is not idempotent")],
)
def test_operation_that_cannot_be_repeated_is_refused(cluster, command, pattern, expected_message):
    process = cluster.run_process(PROGRAM, command, pattern)
    process.assert_exit_code(1)
    assert expected_message in process.read_stderr()


@pytest.mark.parametrize("scope", ["task", "round"])
@pytest.mark.parametrize("pattern", ["propose", "update", "tolerance", "cached_record", "claim"])
def test_sequential_rollbacks_change_no_result(cluster, pattern, scope):
    process = cluster.run_process(PROGRAM, "sequential", "--json", "--roll-back", scope, pattern)
    process.assert_exit_code(0)
    assert json.loads(process.read_stdout())["result"] == {"optimum": OPTIMUM}


@pytest.mark.parametrize(
    ("pattern", "name"),
    [
        ("visited", "visited"),
        ("read_register", "integer"),
        ("read_record", "record"),
        ("distance", "distance/1"),
    ],
)
def test_check_names_the_object_that_changes_the_outcome(cluster, pattern, name):
    process = cluster.run_process(
        "/usr/bin/env", f"TMPDIR={cluster.directory}", BIN_DIRECTORY / PROGRAM, "check", pattern
    )
    process.assert_exit_code(1)
    assert f'its first execution has stored in the object "{name}". ' in process.read_stdout()


@pytest.mark.parametrize(
    ("pattern", "expected_text"),
    [("keyed_mismatch", 'has stored in the object "marks"'), ("keyed_pruning", "every task repeated: equal")],
)
def test_check_examines_the_tasks_of_a_batch_whose_spawns_differ(cluster, pattern, expected_text):
    command = [BIN_DIRECTORY / PROGRAM, "check", "--trials", 1, pattern]
    process = cluster.run_process("/usr/bin/env", f"TMPDIR={cluster.directory}", *command)
    assert expected_text in process.read_stdout()
