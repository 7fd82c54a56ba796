"""A node that is far slower than its neighbors leaves the job. Other nodes, and a firewall, cost nothing."""

import contextlib
import signal
import time

import pytest

from cluster import list_member_pids
from known_issues.known_issue import assert_promise, mark_known_issue
from processes import DEFAULT_TIMEOUT_S, poll_condition, throttle_process, wait_until


def wait_for_removal(cluster, slow_node, other_nodes):
    """Return the cause that `status` gives."""
    slow_node.wait_for_event("rejoin_delayed")
    cluster.wait_for_stable_members(other_nodes)
    # A join request that the slow link has delayed makes the node a member for another moment.
    (entry,) = cluster.wait_for_status(lambda status: status["slow_nodes"], "a slow node")["slow_nodes"]
    assert entry["pid"] == slow_node.pid
    line = f"pid {slow_node.pid}: {entry['cause']}"
    wait_until(lambda: line in cluster.run_tool("status").read_stdout(), "the slow node in the table")
    assert entry["cause"] in slow_node.read_stderr()
    assert cluster.list_evicted_nodes() == [slow_node]
    return entry["cause"]


def test_stopped_founder_leaves_and_learns_the_result(cluster, search):
    nodes = [*search.start_job(1), *cluster.start_nodes(4)]
    cluster.wait_for_progress(nodes)
    with throttle_process(nodes[1], running_s=0.05, stopped_s=0.05), throttle_process(nodes[0]):
        search.start_long_tasks(nodes[2], 2)
        assert "CPU time" in wait_for_removal(cluster, nodes[0], nodes[1:])
    search.finish_job()


def test_interrupt_of_a_removed_straggler_suspends_the_job(cluster, search):
    nodes = [*search.start_job(1), *cluster.start_nodes(4)]
    cluster.wait_for_progress(nodes)
    with throttle_process(nodes[2]):
        wait_for_removal(cluster, nodes[2], nodes[:2] + nodes[3:])
    nodes[2].send_signal(signal.SIGINT)
    for node in nodes:
        node.assert_exit_code(75, timeout_s=20)  # The straggler's delay is 60 s.


def test_cluster_that_is_stopped_as_a_whole_loses_nobody(cluster, search):
    nodes = search.start_job(4)
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(throttle_process(node, stopped_s=0.095))
        time.sleep(8)
    assert cluster.wait_for_members(nodes)["slow_nodes"] == []
    search.finish_job()
    assert cluster.list_evicted_nodes() == []


HIDDEN_STRAGGLER = mark_known_issue("early echoes sometimes hide a straggler among 3 or more nodes", False)


@pytest.mark.parametrize("node_count", [1, pytest.param(4, marks=HIDDEN_STRAGGLER)])
def test_joiner_behind_a_slow_link_leaves(cluster, network, node_count):
    cluster.program = "shared-state-search"
    # Distinct keys keep the link loaded. A repeated one is cached.
    arguments = ["--value-size", 10_000, "--sleep-us", 10_000, "--key-count", 10**9]
    network.search.get_arguments = lambda: arguments
    nodes = network.start_job(node_count)
    network.namespaces.set_link_rate(len(nodes) + 1, megabits_per_second=10)
    joiner = network.start_node()
    has_left = poll_condition(lambda: joiner.read_events("rejoin_delayed"), DEFAULT_TIMEOUT_S)
    if not has_left:
        is_member = joiner.is_running() and joiner.pid in list_member_pids(cluster.get_status())
        cluster.kill_processes()
        assert_promise(has_left, f"the joiner has not left after {DEFAULT_TIMEOUT_S} s", is_member)
    assert "link" in wait_for_removal(cluster, joiner, nodes)
    time.sleep(5)
    assert [entry["pid"] for entry in cluster.wait_for_members(nodes)["slow_nodes"]] == [joiner.pid]
    cluster.kill_processes()


@pytest.mark.parametrize("uses_tcp_reset", [False, True])
def test_rejecting_firewall_is_no_crash(cluster, search, network, uses_tcp_reset):
    nodes = network.start_job(5)
    hosts = list(network.hosts.values())

    def reject_packets(firewall_hosts, duration_s):
        for host in firewall_hosts:
            network.namespaces.set_rejected_sources(host, set(hosts) - {host}, uses_tcp_reset)
        time.sleep(duration_s)
        for host in firewall_hosts:
            network.namespaces.set_rejected_sources(host, [])
        cluster.wait_for_progress(nodes)

    reject_packets(hosts[-1:], 1)
    assert cluster.list_evicted_nodes() == []
    reject_packets(hosts, 7)
    crashed_node = nodes.pop()
    cluster.signal_nodes([crashed_node], signal.SIGKILL)
    wait_until(
        lambda: any(
            f"pid {crashed_node.pid}: its process has exited" in event["detail"]
            for node in nodes
            for event in node.read_events("evicted")
        ),
        "an eviction that does not wait for the lease",
    )
    search.finish_job()


def test_deferred_updates_wait_in_bounded_memory_while_their_home_is_paused(cluster):
    cluster.program = "shared-state-search"
    arguments = ["--addend-size", 5000, "--sleep-us", 1000, "--lease-ms", 60_000]
    (worker,) = cluster.start_busy_nodes(1, *arguments)
    home = cluster.start_node(worker_count=0)
    cluster.wait_for_members([worker, home])
    cluster.wait_for_status(lambda status: status["nodes"][1]["object_count"], "objects on the second node")
    home.send_signal(signal.SIGSTOP)
    time.sleep(4)
    peak_mib = worker.read_peak_memory_mib()
    time.sleep(3)
    assert worker.read_peak_memory_mib() < peak_mib + 5
    home.send_signal(signal.SIGCONT)
    task_count = cluster.wait_for_members([worker, home])["task_count"]
    cluster.wait_for_status(lambda status: status["task_count"] > task_count + 8000, "more tasks")
    cluster.kill_processes()
