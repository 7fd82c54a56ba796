"""`lifeline restart` restores the clients' updates after leaves that were too short for the state."""

import os
import shutil
import signal
import time

import pytest

from cluster import NOTICE_S
from processes import wait_until
from state_search import StateSearch
from two_round_search import replace_only_node, start_second_round

NAMES = [f"x/{index}" for index in range(200)]
INCOMPLETE_JOURNALS_TEXT = "some client journals are missing or may be incomplete"


def run_on_all_registers(client, operation, names=NAMES, **fields):
    """Return the set of the replies' values. The names cover the object shards."""
    replies = []
    for first_index in range(0, len(names), len(NAMES)):
        batch = names[first_index:][: len(NAMES)]
        for name in batch:
            client.send_request(operation, name, **fields)
        replies += [client.read_reply() for _ in batch]
    assert all(reply and reply["ok"] for reply in replies), replies
    client.close()
    return {reply.get("value") for reply in replies}


def assert_objects_are_missing(client, names):
    for name in names:
        client.send_request("read", name)
    assert {client.read_reply().get("error") for _ in names} == {"not_found"}
    client.close()


def reclaim_nodes(cluster, nodes):
    cluster.signal_nodes(nodes, signal.SIGTERM)
    for node in nodes:
        node.wait_for_exit(NOTICE_S + 30)


def resume_job(cluster):
    nodes = cluster.start_nodes(1, worker_count=1)
    cluster.wait_for_members(nodes)
    return nodes


def assert_node_asks_for_restart(node):
    node.assert_exit_code(75, 90)
    assert "`lifeline restart`" in node.read_stderr()


def assert_restart_is_blocked(cluster):
    assert_node_asks_for_restart(cluster.start_node(worker_count=1))


def restart_job(cluster):
    """No run may start by itself, since its repeated tasks would see the clients' later updates."""
    assert_restart_is_blocked(cluster)
    cluster.run_tool("restart")
    return resume_job(cluster)


def start_job_on_slow_storage(cluster, start_client, node_count, *arguments):
    """The final snapshot of 8 MB would take 27 s on 3 nodes. Each register holds 1."""
    state = StateSearch(cluster, entry_count=800, value_size=10_000)
    state.set_limits(bytes_per_second=1e5)
    nodes = state.start_job(node_count, *arguments)
    run_on_all_registers(start_client(), "create", value=1)
    return state, nodes


@pytest.fixture(name="vacated_job")
def vacate_job_on_slow_storage(cluster, start_client):
    state, nodes = start_job_on_slow_storage(cluster, start_client, 3)
    reclaim_nodes(cluster, nodes)
    assert not state.list_snapshots()
    return state


def start_job_without_periodic_snapshots(cluster):
    state = StateSearch(cluster, entry_count=100, value_size=10_000)
    return state, state.start_job(1, "--snapshot-interval-s", 3600)


def suspend_job(cluster, nodes):
    cluster.wait_for_status(lambda status: not status.get("unloaded_shard_count"), "the load of all shards")
    cluster.signal_nodes(nodes, signal.SIGINT)
    for node in nodes:
        node.assert_exit_code(75)


def journal_registers(cluster, state, nodes, start_client):
    """Create each register with the value 1, and end the run without a snapshot."""
    state.full_disk_path.touch()
    run_on_all_registers(start_client(), "create", value=1)
    reclaim_nodes(cluster, nodes)
    state.full_disk_path.unlink()


def monitor_all_registers(cluster, start_client):
    """Return the set of the registers' values. A monitor causes no restart marker."""
    return run_on_all_registers(start_client("--job-dir", cluster.job_directory, "--monitor"), "read")


def test_leavers_on_slow_links_lose_no_update(cluster, network, start_client):
    """The replicas of each node take 20 s at 2 Mbit/s. The run may also lose its quorum."""
    cluster.program = "shared-state-search"
    network.search.get_arguments = lambda: ["--value-size", 100_000, "--key-count", 100, "--sleep-us", 50_000]
    nodes = network.start_job(6)
    cluster.wait_for_status(
        lambda status: sum(member["object_count"] for member in status["nodes"]) >= 100, "10 MB of objects"
    )
    run_on_all_registers(start_client(), "create", value=1)
    for host in network.hosts.values():
        network.namespaces.set_link_rate(host, megabits_per_second=2)
    reclaim_nodes(cluster, nodes[:5])
    assert_node_asks_for_restart(nodes[5])
    cluster.run_tool("restart")
    cluster.wait_for_members([network.start_node()])
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


def test_leave_of_all_nodes_on_slow_storage_loses_no_update(cluster, vacated_job, start_client):
    nodes = restart_job(cluster)
    vacated_job.wait_until_working()
    assert run_on_all_registers(start_client(), "fetch_add", value=1) == {1}
    reclaim_nodes(cluster, nodes)
    assert not vacated_job.list_snapshots()
    vacated_job.set_limits()
    nodes = restart_job(cluster)
    assert run_on_all_registers(start_client(), "read") == {2}
    cluster.take_snapshot()
    cluster.take_snapshot()
    assert not [*cluster.job_directory.glob("run-*/replay"), *cluster.job_directory.glob("run-*/clients-*")]
    vacated_job.finish_job(nodes)


def test_paused_replicas_that_outlast_all_other_nodes_lose_no_update(cluster, start_client):
    """Four of seven nodes evict the others, which are likely to be all replicas of some shard."""
    _, nodes = start_job_on_slow_storage(cluster, start_client, 7)
    cluster.signal_nodes(nodes[4:], signal.SIGSTOP)
    cluster.wait_for_members(nodes[:4])
    reclaim_nodes(cluster, nodes[:4])
    cluster.signal_nodes(nodes[4:], signal.SIGCONT)
    for node in nodes[4:]:
        node.assert_exit_code(75, 90)
    restart_job(cluster)
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


def test_journals_of_leavers_are_replayed_after_the_crash_of_their_replacement(cluster, start_client):
    _, nodes = start_job_on_slow_storage(cluster, start_client, 3, "--leave-timeout-ms", 20_000)
    cluster.signal_nodes(nodes, signal.SIGTERM)
    wait_until(lambda: list(cluster.job_directory.glob("run-1/clients-*/process-*")), "a client record")
    replacement = cluster.start_node(worker_count=1)
    for node in nodes:
        node.assert_exit_code(0, 30)
    run_on_all_registers(start_client(), "write", value=2)
    cluster.kill_nodes([replacement])
    restart_job(cluster)
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


def test_update_after_unsaved_set_up_code_is_restored_only_by_a_restart(cluster, start_client):
    _, nodes = start_job_on_slow_storage(cluster, start_client, 3)
    start_client().run_operation("fetch_add", "clock", value=5)
    reclaim_nodes(cluster, nodes)
    assert_restart_is_blocked(cluster)
    assert_restart_is_blocked(cluster)
    assert not (cluster.job_directory / "run-3").exists()
    cluster.run_tool("restart")
    resume_job(cluster)
    assert start_client().run_operation("read", "clock") == 5
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


def test_replay_over_an_older_snapshot_restores_the_updates_of_the_last_run(cluster, start_client):
    state, nodes = start_job_without_periodic_snapshots(cluster)
    cluster.take_snapshot()
    start_client().run_operation("create", "y", value=1)
    cluster.take_snapshot()
    cluster.kill_nodes(nodes)
    nodes = resume_job(cluster)
    assert start_client().run_operation("fetch_add", "y", value=1) == 1
    journal_registers(cluster, state, nodes, start_client)
    latest_snapshot = state.list_snapshots()[-1]
    assert latest_snapshot.parent.name == "run-1"
    next(latest_snapshot.glob("node-*")).write_bytes(b"")
    restart_job(cluster)
    assert run_on_all_registers(start_client(), "read") == {1}
    assert start_client().run_operation("read", "y") == 2
    cluster.kill_processes()


def test_fallback_from_the_first_snapshot_after_a_replay_repeats_the_replay(cluster, start_client):
    """Only a loader finds the wrong checksum, so a run without a replay starts from the damaged snapshot."""
    state, nodes = start_job_without_periodic_snapshots(cluster)
    cluster.take_snapshot()
    journal_registers(cluster, state, nodes, start_client)
    nodes = restart_job(cluster)
    assert monitor_all_registers(cluster, start_client) == {1}
    state.wait_until_working()
    cluster.wait_for_status(lambda status: not status.get("unloaded_shard_count"), "the load of all shards")
    cluster.take_snapshot()
    cluster.kill_nodes(nodes)
    (path,) = state.list_snapshots()[-1].glob("node-*")
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)
    node = cluster.start_node(worker_count=1)
    node.wait_for_event("snapshot_damaged")
    node.wait_for_event("founded", 2)
    cluster.wait_for_members([node])
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


@pytest.mark.parametrize("description_fault", ["backup", "missing"])
def test_restart_replays_a_run_that_job_json_does_not_name(cluster, start_client, description_fault):
    state, nodes = start_job_without_periodic_snapshots(cluster)
    suspend_job(cluster, nodes)
    backup = shutil.copytree(cluster.job_directory, cluster.directory / "backup")
    journal_registers(cluster, state, resume_job(cluster), start_client)
    if description_fault == "backup":
        shutil.copytree(backup, cluster.job_directory, dirs_exist_ok=True)
        restart_job(cluster)
    else:
        (cluster.job_directory / "job.json").unlink()
        cluster.run_tool("restart", "--accept-build").assert_exit_code(0)
        resume_job(cluster)
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


def test_missing_replay_file_blocks_the_start_after_a_run_without_a_marker(cluster, start_client):
    journal_registers(cluster, *start_job_without_periodic_snapshots(cluster), start_client)
    nodes = restart_job(cluster)
    assert monitor_all_registers(cluster, start_client) == {1}
    cluster.kill_nodes(nodes)
    (replay_path,) = cluster.job_directory.glob("run-*/replay")
    moved_path = replay_path.rename(cluster.directory / "replay")
    node = cluster.start_node(worker_count=1)
    wait_until(lambda: node.read_events("founded") or not node.is_running(), "a new run or an exit")
    assert node.get_exit_code() == 1
    assert f"{replay_path} is missing or damaged" in node.read_stderr()
    moved_path.rename(replay_path)
    nodes = resume_job(cluster)
    assert monitor_all_registers(cluster, start_client) == {1}
    cluster.kill_nodes(nodes)
    (later_replay_path,) = set(cluster.job_directory.glob("run-*/replay")) - {replay_path}
    later_replay_path.write_bytes(b"")
    cluster.start_node(worker_count=1).assert_exit_code(1)
    cluster.run_tool("restart").assert_exit_code(0)
    resume_job(cluster)
    cluster.kill_processes()


@pytest.mark.usefixtures("vacated_job")
def test_restart_without_the_replay_file_restores_only_the_last_run(cluster, start_client):
    cluster.run_tool("restart")
    nodes = resume_job(cluster)
    start_client().run_operation("create", "y", value=1)
    reclaim_nodes(cluster, nodes)
    (replay_path,) = cluster.job_directory.glob("run-*/replay")
    replay_path.unlink()
    (node,) = restart_job(cluster)
    assert INCOMPLETE_JOURNALS_TEXT in node.read_stderr()
    assert start_client().run_operation("read", "y") == 1
    assert_objects_are_missing(start_client(), NAMES)
    cluster.kill_processes()


@pytest.mark.usefixtures("vacated_job")
def test_copy_of_the_directory_replays_its_journals(cluster, start_client):
    original = cluster.job_directory.rename(cluster.directory / "original")
    shutil.copytree(original, cluster.job_directory)
    restart_job(cluster)
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


@pytest.mark.usefixtures("vacated_job")
def test_restart_ignores_damaged_client_records(cluster, start_client):
    for path in cluster.job_directory.glob("run-1/clients-*/process-*"):
        path.write_bytes(path.read_bytes()[:-1])
    assert_restart_is_blocked(cluster)
    assert INCOMPLETE_JOURNALS_TEXT in cluster.run_tool("restart").read_stderr()
    (node,) = resume_job(cluster)
    assert INCOMPLETE_JOURNALS_TEXT in node.read_stderr()
    assert_objects_are_missing(start_client(), NAMES)
    cluster.kill_processes()


@pytest.mark.usefixtures("vacated_job")
def test_restart_from_the_root_discards_the_journals(cluster, start_client):
    cluster.run_tool("restart", "--from-root")
    resume_job(cluster)
    run_on_all_registers(start_client(), "create", value=5)
    cluster.kill_processes()


def test_restart_restores_thousands_of_updates_of_one_shard(cluster, start_client):
    names = [f"y/{index}" for index in range(3000)]
    state = StateSearch(cluster, entry_count=100, value_size=10_000)
    nodes = state.start_job(1, "--snapshot-interval-s", 3600)
    state.full_disk_path.touch()
    run_on_all_registers(start_client(), "create", names, value=1, home=1)
    reclaim_nodes(cluster, nodes)
    state.full_disk_path.unlink()
    restart_job(cluster)
    assert run_on_all_registers(start_client(), "read", names) == {1}
    cluster.kill_processes()


def test_restart_restores_an_update_of_a_value_that_tasks_of_the_saved_round_have_stored(
    cluster, start_client
):
    """Tasks raise `clock` to the current time, which is below the increment."""
    state = StateSearch(cluster, entry_count=100, value_size=10_000)
    nodes = state.start_job(1, "--snapshot-interval-s", 3600, "--update-clock")
    cluster.take_snapshot()
    state.full_disk_path.touch()
    state.wait_until_working()
    state.wait_until_working()
    expected_value = start_client().run_operation("fetch_add", "clock", value=2**62) + 2**62
    reclaim_nodes(cluster, nodes)
    state.full_disk_path.unlink()
    (node,) = restart_job(cluster)
    assert start_client().run_operation("read", "clock") == expected_value
    assert "warning" not in node.read_stderr()
    state.finish_job([node])


def read_witness(client):
    client.send_request("read", "best")
    reply = client.read_reply()
    client.close()
    return reply["witness"]


def test_replayed_update_of_an_equal_value_keeps_the_witness_of_a_record(cluster, start_client):
    node = start_second_round(cluster, bytes_per_second=1)
    cluster.run_process("two-round-search", "update-record", cluster.job_directory).assert_exit_code(0)
    assert read_witness(start_client()) == "task"
    replace_only_node(cluster, node)
    assert read_witness(start_client()) == "task"
    cluster.kill_processes()


@pytest.mark.usefixtures("vacated_job")
def test_restart_waits_for_records_that_are_written_after_the_end_of_the_run(cluster, start_client):
    """The records appear 2 s after the start of the command."""
    paths = list(cluster.job_directory.glob("run-1/clients-*"))
    for path in paths:
        path.rename(cluster.directory / path.name)
    command = cluster.start_process("lifeline", "restart", "--job-dir", cluster.job_directory)
    time.sleep(2)
    is_waiting = command.is_running()
    for path in paths:
        (cluster.directory / path.name).rename(path)
    assert is_waiting
    command.assert_exit_code(0)
    resume_job(cluster)
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


def test_superseded_member_waits_for_the_journals_of_the_others(cluster, start_client):
    nodes = StateSearch(cluster, entry_count=10, value_size=100).start_job(5, "--snapshot-interval-s", 3600)
    run_on_all_registers(start_client(), "create", value=1)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.signal_nodes(nodes[:1], signal.SIGCONT)
    wait_until(lambda: any(cluster.job_directory.glob("run-1/clients-*/process-*")), "the first journal")
    time.sleep(1)
    cluster.signal_nodes(nodes[1:], signal.SIGCONT)
    wait_until((cluster.job_directory / "run-3" / "replay").exists, "the start of the next run")
    cluster.wait_for_members(nodes)
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


def test_superseded_member_without_an_object_replica_waits_for_the_journals(cluster, start_client):
    """The job has 64 object shards."""
    arguments = StateSearch(cluster, entry_count=10, value_size=100).get_arguments()
    nodes = cluster.start_nodes(
        65, *arguments, "--snapshot-interval-s", 3600, "--replicas", 1, "--lease-ms", 20_000, worker_count=1
    )
    cluster.wait_for_members(nodes)
    start_client().run_operation("create", "x", value=1)
    status = cluster.wait_for_status(
        lambda status: not all(member["object_shards"] for member in status["nodes"]),
        "a member without an object replica",
    )
    node = cluster.get_node(next(member for member in status["nodes"] if not member["object_shards"]))
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    cluster.run_tool("restart").assert_exit_code(0)
    start_time = time.monotonic()
    cluster.signal_nodes([node], signal.SIGCONT)
    wait_until((cluster.job_directory / "run-3").exists, "the claim of the next run")
    assert time.monotonic() - start_time >= 5
    cluster.kill_processes()


def test_failed_run_keeps_a_temporary_job_directory_with_journals(cluster, monkeypatch, start_client):
    """No snapshot can be saved, and the launcher fails because its only node is killed during its leave."""
    monkeypatch.setenv("TMPDIR", str(cluster.directory))
    state = StateSearch(cluster, entry_count=10, value_size=100)
    state.set_limits(bytes_per_second=1)
    options = ["--nodes", 1, "--workers", 1, "--leave-timeout-ms", 60_000]
    launcher = cluster.start_process(cluster.program, "run", *options, *state.get_arguments())
    state.set_limits()
    (cluster.job_directory,) = wait_until(
        lambda: list(cluster.directory.glob("lifeline-job-*")), "the job directory"
    )
    (member,) = cluster.wait_for_status(lambda status: status["task_count"], "committed tasks")["nodes"]
    run_on_all_registers(start_client(), "create", value=1)
    os.kill(member["pid"], signal.SIGTERM)
    wait_until(lambda: any(cluster.job_directory.glob("run-1/clients-*/process-*")), "the journals")
    os.kill(member["pid"], signal.SIGKILL)
    launcher.assert_exit_code(1)
    assert cluster.job_directory.exists()
    assert f"lifeline restart --job-dir {cluster.job_directory}" in launcher.read_stderr()
    cluster.run_tool("restart").assert_exit_code(0)
    resume_job(cluster)
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


def test_launcher_waits_for_the_journals_of_a_cancelled_job(cluster, start_client):
    """Node 2 has all journals, whose write takes 3 s. Node 1 stores the result and exits at once."""
    state = StateSearch(cluster, entry_count=10, value_size=100)
    state.set_limits(bytes_per_second=30_000)
    cluster.command_prefix.append("SLOW_STORAGE_PATH_TEXT=/clients-")
    options = ["--nodes", 2, "--workers", 1, "--replicas", 1, "--snapshot-interval-s", 3600]
    launcher = cluster.start_launcher(*options, *state.get_arguments())
    state.set_limits()
    state.wait_until_working()
    cluster.wait_for_status(lambda status: len(status["nodes"]) == 2, "both members")
    names = [f"y/{index}" for index in range(1000)]
    client = start_client()
    for name in names:
        client.run_operation("create", name, value=0, home=2)
    cluster.take_snapshot()
    run_on_all_registers(client, "fetch_add", names, value=1)
    cluster.run_tool("cancel")
    launcher.wait_for_exit()
    cluster.run_tool("restart").assert_exit_code(0)
    resume_job(cluster)
    assert run_on_all_registers(start_client(), "read", names) == {1}
    cluster.kill_processes()
