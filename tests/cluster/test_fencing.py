"""Pauses, overload and broken links evict only the nodes that they affect."""

import json
import contextlib
import os
import signal
import time

import pytest

from proxy import ProxyNetwork
from trees import SMALL_TREE

LEASE_S = 2.0


def select_node(cluster, nodes, role):
    coordinator = cluster.get_coordinator()
    return coordinator if role == "coordinator" else next(node for node in nodes if node is not coordinator)


def pause_nodes(cluster, nodes, duration_s):
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    time.sleep(duration_s)
    cluster.signal_nodes(nodes, signal.SIGCONT)


def assert_no_eviction(cluster, nodes):
    """Observe for more than a lease, because an accusation may be pending."""
    time.sleep(1.25 * LEASE_S)
    cluster.wait_for_progress(nodes)
    assert [node for node in nodes if node.read_events("evicted") or node.read_events("fenced")] == []


@pytest.mark.sanitizer
@pytest.mark.parametrize("role", ["coordinator", "member"])
def test_node_paused_past_its_lease_is_fenced_and_joins_under_a_new_id(cluster, search, role):
    nodes = search.start_job(5)
    paused_node = select_node(cluster, nodes, role)
    old_ids = [node.get_node_id() for node in nodes]
    cluster.signal_nodes([paused_node], signal.SIGSTOP)
    other_nodes = [node for node in nodes if node is not paused_node]
    rejected_message_count = cluster.wait_for_members(other_nodes)["rejected_message_count"]
    cluster.signal_nodes([paused_node], signal.SIGCONT)

    assert paused_node.wait_for_event("fenced")["node_id"] in old_ids
    assert paused_node.wait_for_event("joined", occurrence_count=2)["node_id"] not in old_ids
    cluster.wait_for_progress(nodes)
    assert cluster.get_status()["rejected_message_count"] > rejected_message_count
    search.finish_job()
    assert cluster.list_evicted_nodes() == [paused_node]
    eviction, *_ = [event for node in other_nodes for event in node.read_events("evicted")]
    assert eviction["detail"].endswith("it was silent for a lease")


@pytest.mark.parametrize("first_rank, second_rank", [(0, 1), (0, 7), (3, 4)])
def test_two_nodes_paused_at_once_are_fenced(cluster, search, first_rank, second_rank):
    nodes = sorted(search.start_job(8), key=lambda node: node.get_node_id())
    paused_nodes = [nodes[first_rank], nodes[second_rank]]
    cluster.signal_nodes(paused_nodes, signal.SIGSTOP)
    cluster.wait_for_progress([node for node in nodes if node not in paused_nodes])
    cluster.signal_nodes(paused_nodes, signal.SIGCONT)
    cluster.wait_for_progress(nodes)
    search.finish_job()
    assert set(cluster.list_evicted_nodes()) == set(paused_nodes)


@pytest.mark.parametrize("role", ["coordinator", "member"])
def test_pause_shorter_than_the_lease_evicts_no_node(cluster, search, role):
    nodes = search.start_job(5)
    pause_nodes(cluster, [select_node(cluster, nodes, role)], 0.6 * LEASE_S)
    assert_no_eviction(cluster, nodes)
    search.finish_job()


def test_pause_of_all_nodes_past_the_lease_evicts_no_node(cluster, search):
    nodes = search.start_job(5)
    cluster.signal_nodes(nodes, signal.SIGTSTP)
    pause_nodes(cluster, nodes, 2 * LEASE_S)
    assert_no_eviction(cluster, nodes)
    search.finish_job()


def test_node_that_resumes_after_the_end_of_the_job_exits(cluster, search):
    paused_node, *_ = search.start_job(4)
    cluster.signal_nodes([paused_node], signal.SIGSTOP)
    document = search.finish_job(failed_nodes=[paused_node])
    paused_node.send_signal(signal.SIGCONT)
    paused_node.assert_exit_code(0, timeout_s=10)
    assert cluster.read_result() == document


def test_cpu_and_disk_load_evict_no_node(cluster):
    """32 compute threads share one core with the network threads, while the job's disk syncs."""
    allowed_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(allowed_cpus)})
    try:
        nodes = cluster.start_nodes(4, *SMALL_TREE.get_timed_arguments(4 * LEASE_S, 32), worker_count=8)
    finally:
        os.sched_setaffinity(0, allowed_cpus)
    cluster.wait_for_tasks(nodes)
    deadline = time.monotonic() + 2 * LEASE_S
    with open(cluster.job_directory / "load", "wb", buffering=0) as load_file:
        while time.monotonic() < deadline:
            os.pwrite(load_file.fileno(), bytes(8 << 20), 0)
            os.fsync(load_file.fileno())
    cluster.wait_for_members(nodes)
    cluster.assert_finished(SMALL_TREE.get_result())
    assert [node for node in nodes if node.read_events("evicted") or node.read_events("fenced")] == []


@pytest.mark.parametrize(
    "role, fault",
    [
        ("member", "inbound"),
        ("member", "outbound"),
        ("member", "half_of_the_peers"),
        ("coordinator", "inbound"),
        ("coordinator", "outbound"),
        ("coordinator", "half_of_the_peers"),
    ],
)
def test_partly_disconnected_node_gets_no_healthy_node_evicted(cluster, search, role, fault):
    with contextlib.closing(ProxyNetwork(cluster)) as network:
        nodes = [network.start_node(*search.get_arguments()) for _ in range(7)]
        cluster.wait_for_progress(nodes)
        affected_node = select_node(cluster, nodes, role)
        peers = [node for node in nodes if node is not affected_node]
        inbound_links = [(peer, affected_node) for peer in peers]
        outbound_links = [(affected_node, peer) for peer in peers]
        links = {
            "inbound": inbound_links,
            "outbound": outbound_links,
            "half_of_the_peers": inbound_links[:3] + outbound_links[:3],
        }
        network.set_broken_links(links[fault])
        time.sleep(3 * LEASE_S)
        assert len(network.stalled_links) >= 3
        task_count = cluster.wait_for_status(lambda _: True, "a status")["task_count"]
        cluster.wait_for_status(lambda status: status["task_count"] > task_count + 5000, "more commits")
        network.set_broken_links([])
        cluster.wait_for_progress(nodes)
        search.finish_job()
    evicted_nodes = set(cluster.list_evicted_nodes())
    assert evicted_nodes <= {node for link in links[fault] for node in link}
    if healthy_nodes := evicted_nodes - {affected_node}:
        pytest.fail(f"healthy nodes were evicted: {healthy_nodes}")


def test_new_process_at_the_address_of_a_crashed_one_gets_a_new_id(cluster, search, reserved_address):
    """The others are paused during the replacement, so they still address the old process afterwards."""
    victim = cluster.start_node(*search.get_arguments(), "--listen", reserved_address, "--lease-ms", 10000)
    other_nodes = cluster.start_busy_nodes(4)
    cluster.wait_for_stable_members([victim, *other_nodes])
    cluster.signal_nodes(other_nodes, signal.SIGSTOP)
    cluster.signal_nodes([victim], signal.SIGKILL)
    victim.wait_for_exit()
    successor = cluster.start_node("--listen", victim.get_address())
    assert successor.get_address() == victim.get_address()
    cluster.signal_nodes(other_nodes, signal.SIGCONT)

    cluster.wait_for_progress([*other_nodes, successor])
    assert successor.get_node_id() != victim.get_node_id()
    members = cluster.get_status()["nodes"]
    assert next(member for member in members if member["pid"] == successor.pid)["rejected_message_count"] > 0
    search.finish_job()
    assert cluster.list_evicted_nodes() == []


@pytest.mark.parametrize("ending, pause_s", [("finish", 0), ("finish", 25), ("interrupt", 0)])
def test_evicted_seed_node_learns_an_end_that_it_was_paused_for(cluster, search, ending, pause_s):
    """The longer pause exceeds the recovery timeout, and the idle timeout of a connection."""
    nodes = search.start_job(3, "--recovery-timeout-s", 5)
    private_directory = cluster.directory / "private"
    seed_arguments = ["--seed", nodes[0].get_address(), "--token-file", cluster.job_directory / "token"]
    (seed_node,) = cluster.start_busy_nodes(1, "--job-dir", private_directory, *seed_arguments)
    cluster.signal_nodes([seed_node], signal.SIGSTOP)
    cluster.wait_for_members(nodes)
    time.sleep(pause_s)
    if ending == "finish":
        search.finish_job(failed_nodes=[seed_node])
    else:
        cluster.signal_nodes(nodes[:1], signal.SIGINT)
        for node in nodes:
            node.assert_exit_code(75)
    seed_node.send_signal(signal.SIGCONT)
    seed_node.assert_exit_code(0 if ending == "finish" else 75, timeout_s=10)
    if ending == "finish":
        assert json.loads((private_directory / "result.json").read_text())["result"] == search.get_result()
