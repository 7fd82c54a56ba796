"""A leaver finishes the running tasks that fit in its notice, and hands over everything else at once."""

import re
import signal
import time

import pytest

from processes import wait_until

PROGRAM = "lifeline-long-task-search"


@pytest.fixture(name="log_path")
def select_program(cluster):
    cluster.program = PROGRAM
    path = cluster.directory / "leaves"
    path.touch()
    return path


def read_starts(log_path):
    """Return the pid and the remaining milliseconds of each start of a leaf."""
    return [tuple(map(int, line.split())) for line in log_path.read_text().split("\n")[:-1]]


def start_leaves(cluster, log_path, node_count, *arguments):
    """Return nodes of one worker each, once all of them are inside a leaf."""
    nodes = cluster.start_nodes(node_count, *arguments, log_path, worker_count=1)
    cluster.wait_for_stable_members(nodes)
    wait_until(lambda: len(read_starts(log_path)) >= node_count, "a leaf on every node")
    return nodes


def get_leave_duration_s(node):
    start_event, end_event = node.wait_for_event("leaving"), node.wait_for_event("left")
    return (end_event["unix_time_ns"] - start_event["unix_time_ns"]) / 1e9


@pytest.mark.sanitizer
def test_leavers_finish_their_tasks_and_start_no_other(cluster, log_path):
    nodes = start_leaves(cluster, log_path, 3, "--leave-timeout-ms", 30_000, "sleep", 5, 4000)
    cluster.signal_nodes(nodes[:2], signal.SIGTERM)
    cluster.start_node()
    for node in nodes[:2]:
        node.assert_exit_code(0)
    assert cluster.wait_for_result()["result"] == 5
    pids = [pid for pid, _ in read_starts(log_path)]
    assert len(pids) == 5 and [pids.count(node.pid) for node in nodes[:2]] == [1, 1]


def test_tasks_finish_when_every_node_leaves(cluster, log_path):
    nodes = start_leaves(cluster, log_path, 3, "sleep", 4, 3000)
    cluster.signal_nodes(nodes, signal.SIGTERM)
    for node in nodes:
        node.assert_exit_code(75)
    cluster.start_node().assert_exit_code(0)
    assert cluster.read_result()["result"] == 4
    assert len(read_starts(log_path)) == 4


def test_final_snapshot_waits_for_no_running_task(cluster, log_path):
    options = ("--leave-timeout-ms", 600_000, "--snapshot-interval-s", 0)
    nodes = start_leaves(cluster, log_path, 2, *options, "sleep", 2, 600_000)
    cluster.signal_nodes(nodes, signal.SIGTERM)
    wait_until(lambda: any(node.read_events("snapshot_saved") for node in nodes), "the final snapshot")
    cluster.kill_processes()


def test_task_that_does_not_fit_is_repeated_and_shown(cluster, log_path):
    nodes = start_leaves(cluster, log_path, 2, "--leave-timeout-ms", 4000, "sleep", 2, 600_000)
    status = cluster.wait_for_status(lambda status: status["oldest_task_seconds"] > 1, "a task of 1 s")
    assert status["repeated_work_fraction"] < 0.05
    cluster.remove_nodes(nodes[1:])
    assert 1.9 < get_leave_duration_s(nodes[1]) < 4
    status = cluster.wait_for_status(lambda status: status["repeated_work_fraction"] > 0.25, "repeated work")
    assert status["repeated_work_fraction"] < 0.6 and status["oldest_task_seconds"] > 3
    table = cluster.run_tool("status").read_stdout()
    assert re.search(r"repeated +[1-9]\d\.\d%.*\noldest task [\d.]+ s", table)

    def read_report():
        page = cluster.run_tool("report", "--output", "-").read_stdout()
        return re.search(r'id="repeated_work">[1-9]\d\.\d%', page) and page

    assert "Age of the oldest running task" in wait_until(read_report, "repeated work in the report")
    cluster.kill_processes()


def test_finishing_leavers_that_are_killed_early_lose_only_their_tasks(cluster, log_path):
    nodes = start_leaves(cluster, log_path, 6, "--leave-timeout-ms", 600_000, "sleep", 6, 5000)
    leavers, stayers = nodes[:4], nodes[4:]
    cluster.signal_nodes(leavers, signal.SIGTERM)
    time.sleep(1.5)
    cluster.kill_nodes(leavers)
    cluster.start_node(worker_count=4)
    document = cluster.wait_for_result()
    assert (document["result"], document["statistics"]["run_count"]) == (6, 1)
    pids = [pid for pid, _ in read_starts(log_path)]
    assert len(pids) == 10 and all(node.pid in pids for node in stayers)


def test_long_task_continues_elsewhere_after_is_leaving(cluster, log_path):
    nodes = start_leaves(cluster, log_path, 2, "--leave-timeout-ms", 600_000, "yield", 2, 5000)
    time.sleep(1)
    joiner = cluster.start_node()
    cluster.remove_nodes(nodes[:1])
    assert get_leave_duration_s(nodes[0]) < 2
    assert cluster.wait_for_result()["result"] == 2
    ((pid, remaining_ms),) = read_starts(log_path)[2:]
    assert pid == joiner.pid and remaining_ms <= 4000
