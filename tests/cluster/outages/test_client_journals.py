"""`lifeline restart` restores the clients' updates after leaves that were too short for the state."""

import shutil
import signal

import pytest

from cluster import NOTICE_S
from processes import wait_until
from state_search import StateSearch

NAMES = [f"x/{index}" for index in range(200)]


def run_on_all_registers(client, operation, **fields):
    """Return the set of the replies' values. The names cover the object shards."""
    for name in NAMES:
        client.send_request(operation, name, **fields)
    replies = [client.read_reply() for _ in NAMES]
    assert all(reply and reply["ok"] for reply in replies), replies
    client.close()
    return {reply.get("value") for reply in replies}


def reclaim_nodes(cluster, nodes):
    cluster.signal_nodes(nodes, signal.SIGTERM)
    for node in nodes:
        node.wait_for_exit(NOTICE_S + 30)


def resume_job(cluster):
    nodes = cluster.start_nodes(1, worker_count=1)
    cluster.wait_for_members(nodes)
    return nodes


def assert_restart_is_blocked(cluster):
    cluster.start_nodes(1, worker_count=1)[0].assert_exit_code(75)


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
    nodes[5].assert_exit_code(75, 90)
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


def test_journals_that_precede_the_replies_of_a_replacement_block_the_restart(cluster, start_client):
    _, nodes = start_job_on_slow_storage(cluster, start_client, 3, "--leave-timeout-ms", 20_000)
    cluster.signal_nodes(nodes, signal.SIGTERM)
    wait_until(lambda: list(cluster.job_directory.glob("run-1/clients-*/process-*")), "a client record")
    replacement = cluster.start_node(worker_count=1)
    for node in nodes:
        node.assert_exit_code(0, 30)
    run_on_all_registers(start_client(), "write", value=2)
    cluster.kill_nodes([replacement])
    assert_restart_is_blocked(cluster)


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


def test_journals_are_not_replayed_over_an_older_snapshot(cluster, start_client):
    """The second run needs 8 s to load the snapshot of 8 MB, and 8 s to write one, which its notice lacks."""
    state = StateSearch(cluster, entry_count=800, value_size=10_000)
    nodes = state.start_job(1)
    cluster.take_snapshot()
    reclaim_nodes(cluster, nodes)
    state.set_limits(bytes_per_second=1e6)
    nodes = cluster.start_nodes(1, "--leave-timeout-ms", 5000, worker_count=1)
    cluster.wait_for_members(nodes)
    run_on_all_registers(start_client(), "create", value=1)
    reclaim_nodes(cluster, nodes)
    latest_snapshot = state.list_snapshots()[-1]
    assert latest_snapshot.parent.name == "run-1"
    next(latest_snapshot.glob("node-*")).write_bytes(b"")
    assert_restart_is_blocked(cluster)


@pytest.mark.usefixtures("vacated_job")
def test_journals_are_not_replayed_without_those_of_the_previous_run(cluster, start_client):
    cluster.run_tool("restart")
    nodes = resume_job(cluster)
    start_client().run_operation("create", "y", value=1)
    reclaim_nodes(cluster, nodes)
    (replay_path,) = cluster.job_directory.glob("run-*/replay")
    replay_path.unlink()
    assert_restart_is_blocked(cluster)


@pytest.mark.usefixtures("vacated_job")
def test_copy_of_the_directory_replays_its_journals(cluster, start_client):
    original = cluster.job_directory.rename(cluster.directory / "original")
    shutil.copytree(original, cluster.job_directory)
    restart_job(cluster)
    assert run_on_all_registers(start_client(), "read") == {1}
    cluster.kill_processes()


@pytest.mark.usefixtures("vacated_job")
def test_damaged_client_records_block_the_restart(cluster):
    for path in cluster.job_directory.glob("run-1/clients-*/process-*"):
        path.write_bytes(path.read_bytes()[:-1])
    assert_restart_is_blocked(cluster)


@pytest.mark.usefixtures("vacated_job")
def test_restart_from_the_root_discards_the_journals(cluster, start_client):
    cluster.run_tool("restart", "--from-root")
    resume_job(cluster)
    run_on_all_registers(start_client(), "create", value=5)
    cluster.kill_processes()
