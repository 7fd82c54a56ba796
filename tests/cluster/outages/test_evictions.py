"""No healthy node is evicted or removed as a straggler, and a silent one is evicted within two leases."""

import contextlib
import signal
import time

import pytest

from known_issues.known_issue import assert_time_promise, mark_known_issue
from processes import get_single_cpu_prefix, poll_condition, throttle_process
from scripted_job import list_events, select_typed_search, start_script, wait_for_blocked_task

pytestmark = pytest.mark.usefixtures("kill_remaining_processes")


def assert_result_without_eviction(cluster, expected_result, timeout_s=60):
    poll_condition(lambda: cluster.has_ended() or list_events(cluster, "evicted"), timeout_s)
    assert not list_events(cluster, "evicted")
    assert cluster.has_ended(), f"no result after {timeout_s} s"
    assert cluster.read_result()["result"] == expected_result


def assert_no_straggler(cluster, duration_s):
    events = poll_condition(lambda: list_events(cluster, "slow"), duration_s)
    assert not events, events


def test_slow_combine_of_a_small_result_evicts_no_node(cluster):
    select_typed_search(cluster, "slow_combine")
    nodes = cluster.start_nodes(5, 13, 100_000, worker_count=4)
    cluster.wait_for_stable_members(nodes)
    (cluster.directory / "start").touch()
    assert_result_without_eviction(cluster, 2**13, timeout_s=40)


def test_proposal_of_a_large_witness_evicts_no_node(cluster):
    start_script(cluster, 4, "slow_witness", "--count", 12)
    assert_result_without_eviction(cluster, 12)


@mark_known_issue("every node caches every proposed record, which takes too much CPU time", False)
def test_proposals_to_many_records_evict_no_node(cluster):
    cluster.command_prefix = get_single_cpu_prefix()
    start_script(cluster, 3, "record_family", "--count", 300)
    start_time = time.monotonic()
    assert_result_without_eviction(cluster, 300, timeout_s=240)
    assert_time_promise(time.monotonic() - start_time, 20, 240, "the job")


def test_task_with_many_threads_makes_no_straggler(cluster):
    cluster.program = "scripted-search"
    cluster.command_prefix = get_single_cpu_prefix()
    founder = cluster.start_node("threads", "--count", 32, worker_count=1)
    founder.wait_for_event("joined")
    cluster.command_prefix = []
    cluster.start_nodes(3, worker_count=1)
    cluster.wait_for_stable_members(cluster.nodes)
    (cluster.directory / "start").touch()
    wait_for_blocked_task(cluster)
    assert_no_straggler(cluster, 8)


def test_pause_of_a_uniformly_slow_cluster_makes_no_straggler(cluster, search):
    nodes = search.start_job(6, worker_count=2)

    def assert_no_straggler_while_throttled(duration_s):
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(throttle_process(node, running_s=0.015, stopped_s=0.085))
            assert_no_straggler(cluster, duration_s)

    assert_no_straggler_while_throttled(5)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    time.sleep(60)
    assert_no_straggler_while_throttled(8)


def test_stalling_coordinator_evicts_within_two_leases(cluster, search):
    nodes = search.start_job(7, worker_count=2)
    for stopped_s, running_s in [(0.7, 0.05), (0.77, 0.3), (0.85, 0.6)] * 3:
        cluster.wait_for_stable_members(nodes)
        coordinator = cluster.get_coordinator()
        victim = next(node for node in reversed(nodes) if node != coordinator)
        prefix = f"node {victim.get_node_id()} "
        cluster.signal_nodes([victim], signal.SIGSTOP)
        pause_unix_time_ns = time.time_ns()

        def list_evictions():
            return [event for event in list_events(cluster, "evicted") if event["detail"].startswith(prefix)]

        time.sleep(running_s)
        with throttle_process(coordinator, running_s, stopped_s):
            evictions = poll_condition(list_evictions, 15)
        assert evictions, "no eviction after 15 s"
        delay_s = (min(event["unix_time_ns"] for event in evictions) - pause_unix_time_ns) / 1e9
        assert delay_s <= 4, f"an eviction after {delay_s} s"
        # The stalls can make the coordinator a straggler, which would stay out for a minute.
        for node in victim, coordinator:
            cluster.kill_nodes([node])
            nodes[nodes.index(node)] = cluster.start_node()


def test_exception_of_a_leaving_straggler_does_not_fail_the_job(cluster):
    select_typed_search(cluster, "throwing_leaves")
    nodes = cluster.start_busy_nodes(4, worker_count=4)
    cluster.wait_for_stable_members(nodes)
    with throttle_process(nodes[-1]):
        poll_condition(lambda: nodes[-1].read_events("slow"), 20)
    assert not poll_condition(cluster.has_ended, 5), "the job has failed"
