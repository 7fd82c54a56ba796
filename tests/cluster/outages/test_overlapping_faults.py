"""Notices and crashes that overlap a silence lose no acknowledged update."""

import signal
import time

import pytest

from processes import wait_until

REGISTER_COUNT = 64


def write_registers(client):
    for index in range(REGISTER_COUNT):
        client.run_operation("create", f"register-{index}", value=index)


def assert_registers(client):
    values = [client.run_operation("read", f"register-{index}") for index in range(REGISTER_COUNT)]
    assert values == list(range(REGISTER_COUNT))


def select_object_replicas(cluster, nodes):
    """Return the replicas of an object shard, primary first, none of which coordinates."""

    def find_replicas():
        members = {member["id"]: member for member in cluster.wait_for_stable_members(nodes)["nodes"]}
        for member in members.values():
            for shard in member["object_shards"]:
                replicas = [members[node_id] for node_id in shard["replicas"]]
                if len(replicas) == 3 and not any(replica["is_coordinator"] for replica in replicas):
                    return [cluster.get_node(replica) for replica in replicas]
        return None

    return wait_until(find_replicas, "an object shard without a replica on the coordinator")


def test_all_other_nodes_leave_while_two_are_silent(cluster, search, start_client):
    nodes = search.start_job(7)
    write_registers(start_client())
    silent_nodes = select_object_replicas(cluster, nodes)[:2]
    leavers = [node for node in nodes if node not in silent_nodes]
    cluster.signal_nodes(silent_nodes, signal.SIGSTOP)
    cluster.signal_nodes(leavers, signal.SIGTERM)
    assert {node.wait_for_exit() for node in leavers} <= {0, 75}
    cluster.kill_nodes(silent_nodes)
    cluster.start_busy_nodes(3)
    assert_registers(start_client())
    search.finish_job(nodes, run_count=2)


def test_evicted_replicas_resume_with_their_notice(cluster, search, start_client):
    nodes = search.start_job(7)
    write_registers(start_client())
    holders = select_object_replicas(cluster, nodes)
    cluster.signal_nodes(holders, signal.SIGSTOP)
    cluster.wait_for_members(node for node in nodes if node not in holders)
    for node in holders:
        node.send_signal(signal.SIGTERM)
    cluster.signal_nodes(holders, signal.SIGCONT)
    for node in holders:
        node.assert_exit_code(0)
    assert_registers(start_client())
    search.finish_job()


def test_replicas_leave_while_their_primary_is_silent_and_the_lease_exceeds_the_notice(
    cluster, search, start_client
):
    nodes = search.start_job(7, "--lease-ms", 60_000)
    write_registers(start_client())
    primary, *leavers = select_object_replicas(cluster, nodes)
    cluster.signal_nodes([primary], signal.SIGSTOP)
    cluster.signal_nodes(leavers, signal.SIGTERM)
    cluster.assert_left(leavers)
    cluster.kill_nodes([primary])
    assert_registers(start_client())
    search.finish_job()


def start_job_with_large_shards(cluster, network, start_client, node_count):
    """Each object shard exceeds the size from which copies are ordered."""
    cluster.program = "shared-state-search"
    network.search.get_arguments = lambda: ["--value-size", 100_000, "--key-count", 600, "--sleep-us", 50_000]
    nodes = network.start_job(node_count)
    cluster.wait_for_status(
        lambda status: sum(member["object_count"] for member in status["nodes"]) >= 600, "60 MB of objects"
    )
    write_registers(start_client())
    return nodes


def set_link_rates(network, nodes, megabits_per_second):
    for node in nodes:
        network.namespaces.set_link_rate(network.hosts[node], megabits_per_second)


def assert_first_run_has_registers(cluster, start_client, nodes):
    cluster.wait_for_members(nodes)
    assert_registers(start_client())
    assert sum(len(node.read_events("founded")) for node in cluster.nodes) == 1
    cluster.kill_nodes(nodes)


def test_first_evicted_replica_to_return_crashes_during_its_copies(cluster, network, start_client):
    nodes = start_job_with_large_shards(cluster, network, start_client, 7)
    first_holder, *later_holders = holders = select_object_replicas(cluster, nodes)
    cluster.signal_nodes(holders, signal.SIGSTOP)
    cluster.wait_for_members(node for node in nodes if node not in holders)
    set_link_rates(network, [first_holder], 4)
    for group in [first_holder], later_holders:
        join_counts = {node: len(node.read_events("joined")) for node in group}
        cluster.signal_nodes(group, signal.SIGCONT)
        wait_until(
            lambda: all(len(node.read_events("joined")) > count for node, count in join_counts.items()),
            "the next admission of the evicted replicas",
        )
    cluster.kill_nodes([first_holder])
    nodes.remove(first_holder)
    assert_first_run_has_registers(cluster, start_client, nodes)


def test_staying_voter_falls_silent_while_most_nodes_leave(cluster, network, start_client):
    nodes = start_job_with_large_shards(cluster, network, start_client, 6)
    leavers = select_object_replicas(cluster, nodes)
    *staying_nodes, last_leaver = (node for node in nodes if node not in leavers)
    leavers.append(last_leaver)
    set_link_rates(network, staying_nodes, 40)
    cluster.signal_nodes(leavers, signal.SIGTERM)
    time.sleep(0.5)
    view_changes = [event for node in nodes for event in node.read_events("view_changed")]
    latest_change = max(view_changes, key=lambda event: event["unix_time_ns"])
    voter_ids = latest_change["detail"].split("voters ")[1].split()
    silent_node = max(staying_nodes, key=lambda node: str(node.get_node_id()) in voter_ids)
    cluster.signal_nodes([silent_node], signal.SIGSTOP)
    set_link_rates(network, staying_nodes, 10_000)
    for node in leavers:
        node.assert_exit_code(0)
    cluster.signal_nodes([silent_node], signal.SIGCONT)
    assert_first_run_has_registers(cluster, start_client, staying_nodes)


@pytest.mark.parametrize("crash_time_s", [1.7, 1.9, 2.1])
def test_replica_that_is_evicted_first_outlives_the_other_two(cluster, search, start_client, crash_time_s):
    """The eviction comes about one lease, 2 s, after the pause. The crashes are silent until then."""
    nodes = search.start_job(7)
    write_registers(start_client())
    live_replica, *victims = select_object_replicas(cluster, nodes)
    live_replica.send_signal(signal.SIGSTOP)
    time.sleep(crash_time_s)
    cluster.signal_nodes(victims, signal.SIGSTOP)
    cluster.wait_for_members(node for node in nodes if node not in (live_replica, *victims))
    cluster.kill_nodes(victims)
    live_replica.send_signal(signal.SIGCONT)
    assert_registers(start_client())
    search.finish_job(victims, run_count=1)
