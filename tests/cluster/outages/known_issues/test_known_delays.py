"""The documented bounds on the release of work, on the lag of `add`, on joins, leaves and efficiency."""

import re
import signal
import sys
import time

import pytest
from known_issue import (
    HAS_TRIGGER,
    assert_promise,
    get_single_cpu_prefix,
    mark_known_issue,
    poll_condition,
    select_typed_search,
    start_script,
    wait_for_blocked_task,
)

from processes import BIN_DIRECTORY, REPOSITORY_DIRECTORY

CHAIN_LENGTH = 1_000_000
MAX_ADD_LAG_S = 10


@pytest.mark.parametrize("script", ["long_task_with_key", "long_task_with_proposal"])
def test_work_behind_a_long_task_is_released(cluster, script):
    start_script(cluster, 1, script, "--count", CHAIN_LENGTH, worker_count=2)
    wait_for_blocked_task(cluster)
    has_started = poll_condition((cluster.directory / "queued-task-started").exists, 3)
    assert_promise(has_started, "no task behind the long task has started after 3 s")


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


def assert_add_is_visible(cluster, start_client, script):
    start_script(cluster, 3, script, "--count", CHAIN_LENGTH)
    blocked_node = wait_for_blocked_task(cluster)
    time.sleep(MAX_ADD_LAG_S)
    client = start_client()
    client.send_request("read", "sum")
    reply = client.read_reply()
    assert_promise(reply.get("value") == 1, reply)
    return client, blocked_node


@pytest.mark.parametrize("has_crash", [False, True])
def test_add_before_a_long_task_is_visible_within_10_s(cluster, start_client, has_crash):
    """The long task adds 10 at its end."""
    client, blocked_node = assert_add_is_visible(cluster, start_client, "long_task_after_add")
    cluster.kill_nodes([blocked_node] if has_crash else [])
    (cluster.directory / "release").touch()
    if HAS_TRIGGER:
        poll_condition(lambda: client.run_operation("read", "sum") != 1, 60)
        assert client.run_operation("read", "sum") == 11


@mark_known_issue("the update of the running task is combined with those of the completed tasks", False)
def test_add_before_a_long_task_that_adds_first_is_visible_within_10_s(cluster, start_client):
    assert_add_is_visible(cluster, start_client, "long_task_after_add_adds")


def test_add_is_visible_within_10_s_while_nodes_are_paused(cluster, start_client):
    nodes = start_script(cluster, 7, "timed_adds", "--count", 20_000)
    client = start_client()
    read_unix_times_ms = []
    for index in range(11):
        victims = [nodes[3 * index % len(nodes)]] if HAS_TRIGGER else []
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
    assert_promise(lag_ms <= 1000 * MAX_ADD_LAG_S, f"a read lacks an add after {lag_ms:.0f} ms")


@mark_known_issue("the joiners wait for the timeout of the founder before one of them restarts the job", True)
def test_joiners_get_work_within_2_s_after_the_loss_of_the_founder(cluster, search):
    founders = search.start_job(1, worker_count=2)
    cluster.signal_nodes(founders if HAS_TRIGGER else [], signal.SIGSTOP)
    delays_s = [
        (node.wait_for_event("first_task")["unix_time_ns"] - node.start_unix_time_ns) / 1e9
        for node in cluster.start_nodes(4)
    ]
    assert_promise(max(delays_s) <= 2, f"the first tasks start after {delays_s} s")


@mark_known_issue("a silent node contributes nothing until its eviction, and its work is repeated", False)
def test_efficiency_is_85_percent_with_frequent_pauses(cluster):
    tool_directory = REPOSITORY_DIRECTORY / "tools/promises"
    options = ["--bin-directory", BIN_DIRECTORY, "--duration-s", 30, "--random-seed", 3, "--mean-gap-s", 1]
    options += ["record", "--faults", "pause" if HAS_TRIGGER else "none"]
    recorder = cluster.run_process(sys.executable, tool_directory / "record_run.py", *options, timeout_s=240)
    recorder.assert_exit_code(0)
    output = cluster.run_process(sys.executable, tool_directory / "check_run.py", "record").read_stdout()
    match = re.search(r"efficiency ([\d.]+)% of all granted time", output)
    assert match, output
    assert_promise(float(match[1]) >= 85, match[0])


@mark_known_issue("the whole stack of an in-place tree is one chunk, which each checkpoint replicates", False)
def test_node_with_a_deep_in_place_stack_leaves_within_its_notice(cluster):
    """Stands for a depth of 10^8 with a notice of 10 s, which needs tens of gigabytes."""
    select_typed_search(cluster, "deep_chain")
    cluster.command_prefix += get_single_cpu_prefix()
    depth = 1_000_000 if HAS_TRIGGER else 30_000
    arguments = [depth, "--leave-timeout-ms", 100]
    nodes = cluster.start_nodes(3, *arguments, worker_count=1)

    def are_all_nodes_busy():
        status = cluster.get_status() or {}
        busy_pids = {member["pid"] for member in status.get("nodes", []) if member["task_count"]}
        return busy_pids == {node.pid for node in nodes} and status["task_count"] >= depth

    for _ in range(5):
        assert_promise(poll_condition(are_all_nodes_busy, 30), "no progress at the full depth after 30 s")
        leaver = nodes.pop(0)
        cluster.signal_nodes([leaver], signal.SIGTERM)
        assert_promise(leaver.wait_for_exit() == 0, leaver.read_stderr())
        nodes.append(cluster.start_node(*arguments, worker_count=1))


def test_children_of_a_wide_keyed_state_commit_before_the_last_is_made(cluster):
    select_typed_search(cluster, "wide_root")
    cluster.start_node("--keys" if HAS_TRIGGER else "--default-problem").wait_for_event("first_task")
    has_progress = poll_condition(lambda: (cluster.get_status() or {}).get("task_count", 0) > 100, 5)
    assert_promise(has_progress, "no child has committed after 5 s")


def start_job_with_slow_combine(cluster, combine_ms, worker_count, options=()):
    """Return its nodes after 8 s of work."""
    select_typed_search(cluster, "slow_combine")
    arguments = [40, 0, "--combine-ms", combine_ms if HAS_TRIGGER else 0, *options]
    nodes = cluster.start_nodes(5, *arguments, worker_count=worker_count)
    cluster.wait_for_stable_members(nodes)
    (cluster.directory / "start").touch()
    time.sleep(8)
    return nodes


def test_node_with_a_slow_combine_leaves_within_its_notice(cluster):
    nodes = start_job_with_slow_combine(cluster, combine_ms=20, worker_count=16)
    cluster.remove_nodes(nodes[1:2])


def test_node_with_32_workers_and_a_slow_combine_leaves_within_its_notice(cluster):
    leaver = start_job_with_slow_combine(cluster, combine_ms=60, worker_count=32)[1]
    cluster.signal_nodes([leaver], signal.SIGTERM)
    poll_condition(lambda: leaver.get_exit_code() is not None, 15)
    assert_promise(leaver.get_exit_code() == 0, leaver.read_stderr())


@mark_known_issue("an `add` waits for a publication, whose interval grows with the merge time", False)
def test_add_is_visible_within_10_s_with_a_slow_combine(cluster, start_client):
    start_job_with_slow_combine(cluster, combine_ms=200, worker_count=32, options=["--timed-adds"])
    client = start_client()
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        read_unix_time_s = time.time()
        client.send_request("read", "add_times_s")
        start_unix_time_s = (cluster.directory / "start").stat().st_mtime
        latest_add_time_s = max(map(int, client.read_reply().get("value", {})), default=start_unix_time_s)
        lag_s = read_unix_time_s - (latest_add_time_s + 1)
        assert_promise(lag_s <= MAX_ADD_LAG_S, f"a read lacks the adds of the last {lag_s:.1f} s")
        time.sleep(0.5)
