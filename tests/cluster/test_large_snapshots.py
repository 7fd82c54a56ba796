"""Snapshots and suspensions on slow or full storage, and restores that no single node could hold."""

import json
import re
import signal
import time

import pytest
from processes import BIN_DIRECTORY, wait_until
from state_search import StateSearch

MEGABYTE = 10**6

MIN_INTERRUPT_INTERVAL_S = 0.25  # An earlier SIGINT counts as a duplicate of the first.


@pytest.fixture(name="state")
def create_state_search(cluster):
    """The snapshot has 8 MB."""
    return StateSearch(cluster, entry_count=8000, value_size=1000)


def wait_for_message(process, text):
    wait_until(lambda: text in process.read_stderr(), f"{text!r} on the standard error of {process}")


def read_saved_task_count(process):
    return int(re.search(r"holds (\d+) completed tasks", process.read_stderr())[1])


def get_task_count(cluster):
    return cluster.wait_for_status(lambda status: True, "a running job")["task_count"]


def test_snapshot_outlives_every_node_that_captured_it(cluster, state):
    state.set_limits(bytes_per_second=MEGABYTE / 2)
    old_nodes = state.start_job(4)
    failure_count = len(state.list_events("snapshot_failed"))
    snapshot = cluster.get_status()["latest_snapshot"] + 1
    tool = cluster.start_process("lifeline", "snapshot", "--job-dir", cluster.job_directory)
    wait_until((cluster.job_directory / f"run-1/snapshot-{snapshot}").exists, "the start of the snapshot")
    new_nodes = cluster.start_nodes(4, worker_count=1)
    cluster.wait_for_members(old_nodes + new_nodes)
    cluster.remove_nodes(old_nodes)
    tool.assert_exit_code(0)
    assert len(state.list_events("snapshot_failed")) == failure_count
    assert state.list_snapshots()[-1].name == f"snapshot-{snapshot}"
    assert len(list(state.list_snapshots()[-1].iterdir())) <= 1 + 8
    cluster.kill_nodes(new_nodes)
    state.set_limits()
    state.finish_job(cluster.start_nodes(2))


def test_last_node_with_a_later_notice_does_not_write_alone(cluster, state):
    """One node would need 16 s, and the notice is 8 s."""
    state.set_limits(bytes_per_second=MEGABYTE / 2)
    nodes = state.start_job(8, "--leave-timeout-ms", 8000)
    task_count = get_task_count(cluster)
    cluster.signal_nodes(nodes[1:], signal.SIGTERM)
    time.sleep(0.5)
    cluster.signal_nodes(nodes[:1], signal.SIGTERM)
    assert {node.wait_for_exit() for node in nodes} <= {0, 75}
    assert read_saved_task_count(nodes[0]) >= task_count
    state.set_limits()
    state.finish_job(cluster.start_nodes(2))


def test_nodes_with_early_notices_share_the_final_snapshot(cluster, state):
    """One node would need 12 s, and the notice is 10 s."""
    state.set_limits(bytes_per_second=MEGABYTE * 2 / 3)
    nodes = state.start_job(3, "--snapshot-interval-s", 0)
    cluster.take_snapshot()
    for node in nodes:
        cluster.signal_nodes([node], signal.SIGTERM)
        time.sleep(0.15)
    for node in nodes:
        node.assert_exit_code(75)
        assert "before a final snapshot was saved" not in node.read_stderr()
    assert len(list(state.list_snapshots()[-1].glob("node-*"))) == 3
    state.set_limits()
    state.finish_job(cluster.start_nodes(2))


def test_leave_that_is_too_short_for_a_snapshot_says_what_is_saved(cluster, state):
    state.set_limits(bytes_per_second=MEGABYTE / 10)
    nodes = state.start_job(1, "--leave-timeout-ms", 2000, "--snapshot-interval-s", 0)
    cluster.signal_nodes(nodes, signal.SIGTERM)
    for node in nodes:
        node.assert_exit_code(75)
        assert (
            "before a final snapshot was saved; no snapshot exists, so no work is saved" in node.read_stderr()
        )


def test_suspension_keeps_every_update_that_a_task_was_told_of(cluster, state):
    state.set_limits(bytes_per_second=4 * MEGABYTE)
    nodes = state.start_job(3, "--update-clock")
    cluster.signal_nodes(nodes[:1], signal.SIGINT)
    for node in nodes:
        node.assert_exit_code(75)
    acknowledged_value = max(map(int, (state.control_directory / "acknowledged").read_text().split()))
    state.set_limits()
    cluster.start_node(worker_count=0)
    cluster.wait_for_status(lambda status: status["run_count"] == 2, "the second run")
    assert read_register(cluster, "clock") >= acknowledged_value
    cluster.kill_processes()


def read_register(cluster, name):
    request = json.dumps({"op": "read", "name": name})
    command = 'echo "$0" | "$1" client --job-dir "$2"'
    client = cluster.run_process(
        "/bin/sh", "-c", command, request, BIN_DIRECTORY / "lifeline", cluster.job_directory
    )
    client.assert_exit_code(0)
    return json.loads(client.read_stdout())["value"]


def test_interrupt_on_a_full_disk_keeps_the_job_running_until_it_can_save(cluster, state):
    nodes = state.start_job(3)
    state.full_disk_path.touch()
    cluster.signal_nodes(nodes[-1:], signal.SIGINT)
    wait_for_message(nodes[-1], "cannot suspend the job")
    assert "No space left on device" in nodes[-1].read_stderr()
    assert "No space left on device" in cluster.get_status()["snapshot_problem"]
    cluster.wait_for_progress(nodes)
    task_count = get_task_count(cluster)
    state.full_disk_path.unlink()
    for node in nodes:
        node.assert_exit_code(75)
        assert read_saved_task_count(node) >= task_count
    assert "completed tasks" in cluster.get_status()["cause"]
    state.finish_job(cluster.start_nodes(2))


def test_second_interrupt_stops_a_launcher_and_says_what_is_saved(cluster, state):
    launcher = cluster.start_launcher("--nodes", 2, "--workers", 1, *state.get_arguments())
    state.wait_until_working()
    saved_task_count = cluster.take_snapshot()
    state.full_disk_path.touch()
    launcher.send_signal(signal.SIGINT)
    wait_for_message(launcher, "cannot suspend the job")
    time.sleep(MIN_INTERRUPT_INTERVAL_S)
    launcher.send_signal(signal.SIGINT)
    launcher.assert_exit_code(75)
    assert launcher.read_stderr().count("cannot suspend the job") == 1
    assert read_saved_task_count(launcher) >= saved_task_count


def test_interrupt_that_arrives_twice_saves_a_snapshot(cluster, state):
    """`timeout -s INT` signals its child, and then its process group."""
    state.set_limits(bytes_per_second=8 * MEGABYTE)
    node = cluster.start_node(*state.get_arguments(), worker_count=1)
    state.wait_until_working()
    node.send_signal(signal.SIGINT)
    time.sleep(0.02)  # Signals that are pending together merge.
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    assert read_saved_task_count(node) > 0


def test_hangups_suspend_a_launcher_with_a_snapshot(cluster, state):
    state.set_limits(bytes_per_second=8 * MEGABYTE)
    launcher = cluster.start_launcher("--nodes", 2, "--workers", 1, *state.get_arguments())
    state.wait_until_working()
    task_count = get_task_count(cluster)
    for _ in range(2):
        launcher.send_signal(signal.SIGHUP)
        time.sleep(0.1)
    launcher.assert_exit_code(75)
    assert "the job is suspended" in launcher.read_stderr()
    assert read_saved_task_count(launcher) >= task_count


def test_failing_snapshots_show_on_standard_error_until_one_succeeds(cluster, state):
    [node] = state.start_job(1, "--snapshot-interval-s", 0.2)
    state.full_disk_path.touch()
    wait_for_message(node, "No space left on device; the work of the last")
    assert "No space left on device" in cluster.run_tool("status").read_stdout()
    state.full_disk_path.unlink()
    wait_for_message(node, "is up to date")
    assert "snapshot_problem" not in cluster.get_status()
    cluster.kill_processes()


def test_stale_snapshot_shows_on_standard_error_and_in_the_status(cluster, state):
    """The snapshot of the full table takes 80 s."""
    state.set_limits(bytes_per_second=MEGABYTE / 10)
    [node] = state.start_job(1, "--snapshot-interval-s", 0.2)
    wait_for_message(node, "warning: the snapshot is stale")
    assert "the snapshot is stale" in cluster.get_status()["snapshot_problem"]
    cluster.kill_processes()


def test_snapshot_that_no_node_can_hold_waits_for_enough_nodes(cluster):
    state = StateSearch(cluster, entry_count=6000, value_size=10_000)
    nodes = state.start_job(4)
    cluster.take_snapshot()
    cluster.kill_nodes(nodes)
    state.set_limits(memory_limit_bytes=60 * MEGABYTE)
    nodes = cluster.start_nodes(2, worker_count=1)
    wait_until(lambda: any("waiting for more nodes" in node.read_stderr() for node in nodes), "the message")
    status = cluster.get_status()
    assert status["unloaded_shard_count"] > 0 and "waiting for more nodes" in status["snapshot_problem"]
    nodes += cluster.start_nodes(7, worker_count=1)
    assert state.finish_job(nodes)["statistics"]["run_count"] == 2


@pytest.mark.parametrize("node_count", [1, 3])
def test_job_near_its_memory_limit_resumes_on_the_same_nodes(cluster, node_count):
    """Each node holds the whole table, which exceeds the three quarters that a restore otherwise allows."""
    state = StateSearch(cluster, entry_count=20_000, value_size=10_000)
    state.set_limits(memory_limit_bytes=265 * MEGABYTE)
    nodes = cluster.start_nodes(node_count, *state.get_arguments(), worker_count=1)
    state.wait_until_working()
    cluster.signal_nodes(nodes[:1], signal.SIGINT)
    for node in nodes:
        node.assert_exit_code(75)
    nodes = cluster.start_nodes(node_count, worker_count=1)
    assert state.finish_job(nodes)["statistics"]["run_count"] == 2


def test_loading_a_snapshot_sends_no_memory_alert(cluster):
    """With an alert, a kill of the node would count as a crash of a task."""
    state = StateSearch(cluster, entry_count=20_000, value_size=10_000)
    nodes = state.start_job(4)
    cluster.take_snapshot()
    cluster.kill_nodes(nodes)
    state.set_limits(memory_limit_bytes=200 * MEGABYTE)
    nodes = cluster.start_nodes(5, worker_count=1)
    state.finish_job(nodes)
    assert [node.read_events("memory_alert") for node in nodes] == [[]] * 5


@pytest.mark.parametrize("has_previous_snapshot", [True, False])
def test_corruption_that_a_loader_finds_never_starts_from_the_root_tasks(
    cluster, state, has_previous_snapshot
):
    nodes = state.start_job(3, "--snapshot-interval-s", 0)
    for _ in range(1 + has_previous_snapshot):
        cluster.take_snapshot()
    cluster.kill_nodes(nodes)
    path = max(state.list_snapshots()[-1].glob("node-*"), key=lambda path: path.stat().st_size)
    contents = bytearray(path.read_bytes())
    contents[-1000] ^= 1
    path.write_bytes(contents)
    nodes = cluster.start_nodes(3, worker_count=1)
    if has_previous_snapshot:
        assert state.finish_job(nodes)["statistics"]["run_count"] == 3
        assert "from snapshot 1 of run 1" in state.list_events("restarted")[-1]["detail"]
    else:
        assert all(node.wait_for_exit() != 0 for node in nodes) and not cluster.has_ended()
    assert f"is damaged ({path.name}: a checksum does not match)" in "".join(
        node.read_stderr() for node in nodes
    )
    assert path.read_bytes() == contents
