"""Announced leaves take back no acknowledged update, however slow the links or the storage are."""

import signal

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from cluster import NOTICE_S
from state_search import StateSearch

NAMES = [f"x/{index}" for index in range(200)]


def create_registers(start_client):
    client = start_client()
    for name in NAMES:
        client.run_operation("create", name, value=1)
    client.close()


def assert_registers_kept(cluster, start_client):
    """The names cover the object shards, so the loss of a shard ends the run before all reads return."""
    client = start_client("--job-dir", cluster.job_directory, "--monitor", "--timeout-s", 10)
    for name in NAMES:
        client.send_request("read", name)
    for _ in NAMES:
        reply = client.read_reply()
        assert_promise(reply and reply.get("value") == 1, f"the read of an acknowledged value gives {reply}")


@mark_known_issue("a leaver whose link cannot carry its last copies within the notice loses them", False)
def test_leavers_on_slow_links_lose_no_update(cluster, network, start_client):
    """The replicas of each node take 20 s at 2 Mbit/s."""
    cluster.program = "shared-state-search"
    network.search.get_arguments = lambda: ["--value-size", 100_000, "--key-count", 100, "--sleep-us", 50_000]
    nodes = network.start_job(6)
    cluster.wait_for_status(
        lambda status: sum(member["object_count"] for member in status["nodes"]) >= 100, "10 MB of objects"
    )
    create_registers(start_client)
    for host in network.hosts.values() if HAS_TRIGGER else []:
        network.namespaces.set_link_rate(host, megabits_per_second=2)
    cluster.signal_nodes(nodes[:5], signal.SIGTERM)
    for node in nodes[:5]:
        node.wait_for_exit(NOTICE_S + 30)
    assert_registers_kept(cluster, start_client)


@mark_known_issue("the final snapshot is abandoned at the end of the notice", True)
def test_leave_of_all_nodes_on_slow_storage_loses_no_update(cluster, start_client):
    """The snapshot of 8 MB takes 27 s."""
    state = StateSearch(cluster, entry_count=800, value_size=10_000)
    state.set_limits(bytes_per_second=1e5 if HAS_TRIGGER else 1e9)
    nodes = state.start_job(3)
    state.set_limits()
    create_registers(start_client)
    cluster.signal_nodes(nodes, signal.SIGTERM)
    for node in nodes:
        node.wait_for_exit()
    cluster.run_tool("restart")  # Without it, the job waits for the permission to lose the updates.
    cluster.wait_for_members(cluster.start_nodes(1, worker_count=1))
    assert_registers_kept(cluster, start_client)
