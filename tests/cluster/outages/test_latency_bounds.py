"""The documented bounds on the release of work, on the lag of `add` and on leaves."""

import signal
import time

import pytest

from processes import poll_condition
from scripted_job import (
    CHAIN_LENGTH,
    MAX_ADD_LAG_S,
    read_sum_during_long_task,
    select_typed_search,
    start_job_with_slow_combine,
    start_script,
    wait_for_blocked_task,
)

pytestmark = pytest.mark.usefixtures("kill_remaining_processes")


@pytest.mark.parametrize("script", ["long_task_with_key", "long_task_with_proposal"])
def test_work_behind_a_long_task_is_released(cluster, script):
    start_script(cluster, 1, script, "--count", CHAIN_LENGTH, worker_count=2)
    wait_for_blocked_task(cluster)
    has_started = poll_condition((cluster.directory / "queued-task-started").exists, 3)
    assert has_started, "no task behind the long task has started after 3 s"


def test_rolled_back_task_that_waits_for_a_better_bound_returns(cluster):
    nodes = start_script(cluster, 3, "bound_wait")
    blocked_node = wait_for_blocked_task(cluster)
    cluster.signal_nodes([blocked_node], signal.SIGSTOP)
    cluster.wait_for_members([node for node in nodes if node != blocked_node])
    cluster.signal_nodes([blocked_node], signal.SIGCONT)
    cluster.wait_for_members(nodes)
    (cluster.directory / "release").touch()
    assert poll_condition((cluster.directory / "returned").exists, 20), "the task keeps its worker"
    assert cluster.wait_for_result()["result"] == 1


@pytest.mark.parametrize("has_crash", [False, True])
def test_add_before_a_long_task_is_visible_within_10_s(cluster, start_client, has_crash):
    """The long task adds 10 at its end."""
    client, reply, blocked_node = read_sum_during_long_task(cluster, start_client, "long_task_after_add")
    assert reply.get("value") == 1, reply
    cluster.kill_nodes([blocked_node] if has_crash else [])
    (cluster.directory / "release").touch()
    poll_condition(lambda: client.run_operation("read", "sum") != 1, 60)
    assert client.run_operation("read", "sum") == 11


def test_add_is_visible_within_10_s_while_nodes_are_paused(cluster, start_client):
    nodes = start_script(cluster, 7, "timed_adds", "--count", 20_000)
    client = start_client()
    read_unix_times_ms = []
    for index in range(11):
        victims = [nodes[3 * index % len(nodes)]]
        for signal_number, duration_s in (signal.SIGSTOP, 3), (signal.SIGCONT, 1):
            cluster.signal_nodes(victims, signal_number)
            for _ in range(4 * duration_s):
                read_unix_times_ms.append(time.time() * 1000)
                client.send_request("read", "add_times_ms")
                time.sleep(0.25)
    replies = sorted((client.read_reply() for _ in read_unix_times_ms), key=lambda reply: reply["id"])
    # The adds of a task that was rolled back never appear.
    add_times = replies[-1]["value"].keys()
    lag_ms = max(
        read_time - int(add_time)
        for read_time, reply in zip(read_unix_times_ms, replies)
        for add_time in add_times - reply.get("value", {}).keys()
    )
    assert lag_ms <= 1000 * MAX_ADD_LAG_S, f"a read lacks an add after {lag_ms:.0f} ms"


def test_children_of_a_wide_keyed_state_commit_before_the_last_is_made(cluster):
    select_typed_search(cluster, "wide_root")
    cluster.start_node("--keys").wait_for_event("first_task")
    has_progress = poll_condition(lambda: (cluster.get_status() or {}).get("task_count", 0) > 100, 5)
    assert has_progress, "no child has committed after 5 s"


def test_node_with_a_slow_combine_leaves_within_its_notice(cluster):
    nodes = start_job_with_slow_combine(cluster, combine_ms=20, worker_count=16)
    cluster.remove_nodes(nodes[1:2])


def test_node_with_32_workers_and_a_slow_combine_leaves_within_its_notice(cluster):
    leaver = start_job_with_slow_combine(cluster, combine_ms=60, worker_count=32)[1]
    cluster.signal_nodes([leaver], signal.SIGTERM)
    poll_condition(lambda: leaver.get_exit_code() is not None, 15)
    assert leaver.get_exit_code() == 0, leaver.read_stderr()
