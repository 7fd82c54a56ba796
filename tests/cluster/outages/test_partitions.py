"""Packets between network namespaces are dropped, without a reset or an ICMP error."""

import json
import subprocess
import time

import pytest

LEASE_S = 2.0
RECOVERY_TIMEOUT_S = 30


def list_other_nodes(nodes, excluded_nodes):
    return [node for node in nodes if node not in excluded_nodes]


def start_racks(network, has_failure_domains):
    racks = [
        [network.start_node(*(["--failure-domain", name] if has_failure_domains else [])) for _ in range(4)]
        for name in "abc"
    ]
    network.cluster.wait_for_progress(network.cluster.nodes)
    time.sleep(LEASE_S)
    return racks


def assert_member_count(nodes, member_count):
    """Assert the latest view that `nodes` have decided, with no request that could reach the other side."""
    events = [event for node in nodes for event in node.read_events("view_changed")]
    assert max(events, key=lambda event: event["epoch"])["detail"].startswith(f"{member_count} members;")


@pytest.mark.parametrize("has_failure_domains", [True, False])
def test_rack_is_cut_off_for_longer_than_the_recovery_timeout(cluster, search, network, has_failure_domains):
    racks = start_racks(network, has_failure_domains)
    cluster.take_snapshot()
    network.split_nodes(racks[0])
    time.sleep(RECOVERY_TIMEOUT_S + 10)
    if has_failure_domains:
        assert_member_count(cluster.nodes, 8)
    network.repair_links()
    cluster.wait_for_progress(cluster.nodes)
    run_count = 1 if has_failure_domains else cluster.get_status()["run_count"]
    assert run_count <= 2
    search.finish_job(run_count=run_count)


@pytest.mark.parametrize("group_count, duration_s", [(2, 3), (2, 10), (3, 10)])
def test_even_split_heals_without_a_restart(cluster, search, network, group_count, duration_s):
    nodes = network.start_job(12)
    network.split_nodes(*(nodes[index::group_count] for index in range(group_count)))
    time.sleep(duration_s)
    network.repair_links()
    cluster.wait_for_progress(nodes)
    search.finish_job()


def test_split_without_a_majority_outlasts_the_recovery_timeout(cluster, search, network):
    nodes = network.start_job(6, "--recovery-timeout-s", 5)
    cluster.take_snapshot()
    network.split_nodes(nodes[:2], nodes[2:4], nodes[4:])
    cluster.wait_for_status(lambda status: status["run_count"] == 2, "the second run")
    time.sleep(10)
    network.repair_links()
    cluster.wait_for_progress(nodes)
    search.finish_job(run_count=2)


def test_result_is_reported_once_when_the_job_ends_during_a_split(cluster, search, network):
    nodes = network.start_job(7)
    waiter = cluster.start_process("lifeline", "wait", "--job-dir", cluster.job_directory)
    coordinator = cluster.get_coordinator()
    network.split_nodes([coordinator, list_other_nodes(nodes, [coordinator])[0]])
    search.accelerate()
    search.release_final_task()
    document = cluster.wait_for_result()
    file_status = (cluster.job_directory / "result.json").stat()
    network.repair_links()
    assert cluster.assert_finished(search.get_result()) == document
    final_status = (cluster.job_directory / "result.json").stat()
    assert (final_status.st_ino, final_status.st_mtime_ns) == (file_status.st_ino, file_status.st_mtime_ns)
    waiter.assert_exit_code(0)
    assert json.loads(waiter.read_stdout()) == document
    assert [len(node.read_events("finished")) for node in nodes] == [1] * len(nodes)
    assert len({node.read_stdout() for node in nodes}) == 1


@pytest.mark.parametrize("direction", ["inbound", "outbound"])
@pytest.mark.parametrize("scope", ["member", "coordinator", "rack"])
def test_one_way_loss_evicts_only_the_affected_nodes(cluster, search, network, scope, direction):
    racks = start_racks(network, has_failure_domains=True)
    coordinator = cluster.get_coordinator()
    victims = {
        "member": list_other_nodes(cluster.nodes, [coordinator])[-1:],
        "coordinator": [coordinator],
        "rack": next(rack for rack in racks if coordinator in rack),
    }[scope]
    healthy_nodes = list_other_nodes(cluster.nodes, victims)
    endpoints = (healthy_nodes, victims) if direction == "inbound" else (victims, healthy_nodes)
    network.drop_packets(*endpoints, is_one_way=True)
    time.sleep(5 * LEASE_S)
    assert_member_count(healthy_nodes, len(healthy_nodes))
    network.repair_links()
    cluster.wait_for_progress(cluster.nodes)
    search.finish_job()
    assert set(cluster.list_evicted_nodes()) == set(victims)


@pytest.mark.parametrize("role", ["coordinator", "member"])
@pytest.mark.parametrize("relation", ["backup_neighbors", "lifelines"])
def test_job_finishes_over_one_broken_link(cluster, search, network, role, relation):
    network.start_job(9)
    members = {member["id"]: member for member in cluster.get_status()["nodes"]}
    member = next(item for item in members.values() if item["is_coordinator"] == (role == "coordinator"))
    peer = next(members[id] for id in member[relation] if not members[id]["is_coordinator"])
    endpoints = [cluster.get_node(member), cluster.get_node(peer)]
    network.drop_packets(endpoints[:1], endpoints[1:])
    time.sleep(5 * LEASE_S)
    search.finish_job()
    assert set(cluster.list_evicted_nodes()) <= set(endpoints)


def test_coordinator_that_reaches_a_bare_majority_evicts_itself(cluster, search, network):
    """Its successor still reaches it, so no other voter takes over."""
    nodes = {node.get_node_id(): node for node in network.start_job(7)}
    coordinator = cluster.get_coordinator()
    voters = coordinator.read_events("view_changed")[-1]["detail"].partition("voters")[2].split()
    assert len(voters) == 7 and nodes[int(voters[0])] is coordinator
    network.drop_packets([coordinator], [nodes[int(id)] for id in voters[4:]])
    coordinator.wait_for_event("fenced", timeout_s=5 * LEASE_S)
    network.repair_links()
    cluster.wait_for_progress(cluster.nodes)
    search.finish_job()
    assert cluster.list_evicted_nodes() == [coordinator]


def test_hosts_with_an_unreachable_interface_need_no_options(cluster, search, network):
    """Every host has the same address on a local bridge, as with a container runtime."""
    script = "link add docker0 type bridge\naddress add 172.17.0.1/16 dev docker0\nlink set docker0 up\n"
    for host in range(1, 5):
        command = [*network.namespaces.get_command_prefix(host), "ip", "-batch", "-"]
        subprocess.run(command, input=script, text=True, check=True)
    nodes = network.start_job(4)
    assert all(node.get_address().startswith("10.0.0.") for node in nodes)
    search.finish_job()


@pytest.mark.parametrize("are_voters_new", [False, True])
def test_crash_behind_a_rejecting_firewall_loses_no_update(
    cluster, search, network, start_client, are_voters_new
):
    nodes = network.start_job(5)
    cluster.wait_for_stable_members(nodes)
    start_client().run_operation("create", "counter", value=7)
    time.sleep(0 if are_voters_new else 4)
    hosts = list(network.hosts.values())
    for host in hosts[:2]:
        network.namespaces.set_rejected_sources(host, hosts[2:], True)
    cluster.kill_nodes([nodes.pop()])
    time.sleep(RECOVERY_TIMEOUT_S / 2)
    for host in hosts[:2]:
        network.namespaces.set_rejected_sources(host, [])
    cluster.wait_for_progress(nodes)
    assert start_client().run_operation("read", "counter") == 7
    search.finish_job(run_count=1)
