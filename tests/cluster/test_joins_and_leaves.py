"""Exact results while nodes join and leave."""

import os
import signal
import time

import pytest

from processes import wait_until
from trees import SMALL_TREE, T1L, T3L

# The joiners that this host can start within 2 s. Each uses about 30 ms of CPU time.
TIMELY_JOINER_COUNT = 25 * len(os.sched_getaffinity(0))


@pytest.mark.sanitizer
def test_complete_turnover(cluster, search):
    nodes = search.start_job(4)
    for _ in range(2):
        old_nodes, nodes = nodes, cluster.start_busy_nodes(4, worker_count=3)
        cluster.remove_nodes(old_nodes)
        cluster.wait_for_progress(nodes)
    search.finish_job()
    assert cluster.list_evicted_nodes() == []


def test_rolling_turnover_with_overlapping_joins_and_leaves(cluster, search):
    nodes = search.start_job(5)
    for _ in range(15):
        nodes.append(cluster.start_node())
        leaving_node = nodes.pop(0)
        leaving_node.wait_for_event("joined")
        cluster.remove_nodes([leaving_node])
    cluster.wait_for_progress(nodes)
    search.finish_job()
    assert cluster.list_evicted_nodes() == []


@pytest.mark.parametrize("selection", ["oldest", "newest", "alternating"])
def test_half_of_the_nodes_leave_at_once(cluster, search, selection):
    nodes = sorted(search.start_job(12), key=lambda node: node.get_node_id())
    leaving_nodes = {"oldest": nodes[:6], "newest": nodes[6:], "alternating": nodes[::2]}[selection]
    cluster.remove_nodes(leaving_nodes)
    cluster.wait_for_progress([node for node in nodes if node not in leaving_nodes])
    search.finish_job()
    assert cluster.list_evicted_nodes() == []


def test_node_leaves_together_with_all_its_backup_neighbors(cluster, search):
    nodes = search.start_job(14)
    members = cluster.wait_for_stable_members(nodes)["nodes"]
    member = min(members, key=lambda member: len(member["backup_neighbors"]))
    leaving_ids = {member["id"], *member["backup_neighbors"]}
    leaving_nodes = [cluster.get_node(member) for member in members if member["id"] in leaving_ids]
    assert 3 <= len(leaving_nodes) < len(nodes)
    cluster.remove_nodes(leaving_nodes)
    cluster.wait_for_progress([node for node in nodes if node not in leaving_nodes])
    search.finish_job()


def test_all_voters_leave_at_once(cluster, search):
    nodes = search.start_job(10)
    members = cluster.wait_for_stable_members(nodes)["nodes"]
    voters = [cluster.get_node(member) for member in members if member["is_voter"]]
    cluster.remove_nodes(voters)
    cluster.wait_for_progress([node for node in nodes if node not in voters])
    search.finish_job()


@pytest.mark.sanitizer
def test_members_leave_while_others_join(cluster, search):
    nodes = search.start_job(5)
    joiners = cluster.start_nodes(6)
    joiners[0].wait_for_event("listening")
    cluster.remove_nodes(nodes[:3])
    cluster.wait_for_progress(nodes[3:] + joiners)
    search.finish_job()


@pytest.mark.parametrize("event_name", ["started", "joined", "first_task"])
def test_joiners_leave_during_their_own_join(cluster, search, event_name):
    nodes = search.start_job(3)
    for _ in range(5):
        joiner = cluster.start_node()
        deadline = time.monotonic() + 60
        while not joiner.read_events(event_name):  # A sleep would be longer than the join.
            assert time.monotonic() < deadline
        cluster.signal_nodes([joiner], signal.SIGTERM)
        joiner.assert_exit_code(0, timeout_s=10)
    cluster.wait_for_progress(nodes)
    search.finish_job()


def test_joiner_leaves_while_its_admission_is_pending(cluster, search):
    nodes = search.start_job(3, "--lease-ms", 20000)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    joiner = cluster.start_node()
    joiner.wait_for_event("listening")
    cluster.signal_nodes([joiner], signal.SIGTERM)
    assert not joiner.read_events("joined")
    cluster.signal_nodes(nodes, signal.SIGCONT)
    joiner.assert_exit_code(0, timeout_s=10)
    cluster.wait_for_progress(nodes)
    search.finish_job()


@pytest.mark.parametrize("first_signal", [signal.SIGTERM, signal.SIGUSR1], ids=["SIGTERM", "SIGUSR1"])
def test_repeated_leave_signals_change_nothing(cluster, search, first_signal):
    leaving_node, *nodes = search.start_job(4)
    search.start_long_tasks(leaving_node, 1)
    cluster.signal_nodes([leaving_node], first_signal)

    def repeat_signals():
        for signal_number in (signal.SIGTERM, signal.SIGCONT, signal.SIGUSR1) * 10:
            leaving_node.send_signal(signal_number)
        return not leaving_node.is_running()

    wait_until(repeat_signals, "the exit of the leaving node")
    cluster.assert_left([leaving_node])
    cluster.wait_for_progress(nodes)
    search.finish_job()


@pytest.mark.sanitizer
def test_shrink_to_one_node_and_grow_again(cluster, search):
    nodes = search.start_job(6)
    for _ in range(2):
        last_node = max(nodes, key=lambda node: node.get_node_id())
        cluster.remove_nodes([node for node in nodes if node is not last_node])
        cluster.wait_for_progress([last_node])
        nodes = [last_node, *cluster.start_busy_nodes(5)]
    cluster.wait_for_progress(nodes)
    search.finish_job()


@pytest.mark.parametrize("node_count, tolerated_crash_count", [(1, 0), (2, 0), (3, 1), (5, 2)])
def test_small_cluster_reports_its_crash_tolerance(cluster, search, node_count, tolerated_crash_count):
    nodes = search.start_job(node_count)
    cluster.wait_for_progress(nodes)
    assert cluster.get_status()["tolerated_crash_count"] == tolerated_crash_count
    assert f"tolerates {tolerated_crash_count} simultaneous crash" in cluster.run_tool("status").read_stdout()
    search.finish_job()


def test_lifelines_and_backups_name_only_current_members(cluster, search):
    nodes = search.start_job(12)
    cluster.remove_nodes(nodes[:4])
    members = cluster.wait_for_stable_members(nodes[4:] + cluster.start_busy_nodes(3))["nodes"]
    member_ids = {member["id"] for member in members}
    for member in members:
        for field in ("lifelines", "backup_neighbors"):
            assert member[field] and set(member[field]) <= member_ids - {member["id"]}
    search.finish_job()


def test_every_node_steals_and_does_a_similar_share_of_the_tasks(cluster, search):
    nodes = search.start_job(8)
    first_members = cluster.wait_for_stable_members(nodes)["nodes"]
    # Only the founder can have tasks without a transfer.
    assert sum(member["received_transfer_count"] > 0 for member in first_members) >= len(nodes) - 1
    first_task_count = sum(member["task_count"] for member in first_members)
    members = cluster.wait_for_status(
        lambda status: status["task_count"] > 4 * first_task_count + 20000, "four times as many tasks"
    )["nodes"]
    task_counts = [member["task_count"] for member in members]
    assert min(task_counts) > max(task_counts) / 3
    search.finish_job()
    assert sum(node.wait_for_event("finished")["task_count"] for node in nodes) == search.task_count


@pytest.mark.parametrize("tree", [SMALL_TREE, T1L, T3L], ids=["simple_interface", "geometric", "binomial"])
def test_uts_is_exact_through_turnover_and_crash(cluster, tree):
    get_arguments = tree.get_timed_arguments if tree is SMALL_TREE else tree.get_batched_arguments
    old_nodes = cluster.start_busy_nodes(3, *get_arguments(duration_s=4, worker_count=8))
    new_nodes = cluster.start_busy_nodes(4)
    cluster.remove_nodes(old_nodes)
    cluster.wait_for_stable_members(new_nodes)
    cluster.signal_nodes([cluster.get_coordinator()], signal.SIGKILL)
    cluster.assert_finished(tree.get_result())
    for node in set(cluster.nodes) - set(cluster.killed_nodes):
        (last_event,) = node.read_events("left") + node.read_events("finished")
        assert last_event["task_count"] > 0


@pytest.mark.parametrize("joiner_count", sorted({min(200, TIMELY_JOINER_COUNT), 200}))
def test_join_burst(cluster, search, joiner_count):
    """Every host gets a burst of 200. Below 8 cores its times are stretched, and a smaller burst has 2 s."""
    time_scale = max(1, joiner_count / TIMELY_JOINER_COUNT)
    search.task_sleep_us = round(20000 * time_scale)
    nodes = search.start_job(8)
    joiners = cluster.start_nodes(joiner_count)
    for node in joiners:
        busy_unix_time_ns = node.wait_for_event("all_workers_busy")["unix_time_ns"]
        assert (busy_unix_time_ns - node.start_unix_time_ns) / 1e9 <= 2 * time_scale
    members = cluster.wait_for_tasks(nodes + joiners)["nodes"]
    assert len(members) == 8 + joiner_count
    transfer_counts = [member["sent_transfer_count"] for member in members]
    assert max(transfer_counts) < sum(transfer_counts) / 4, "the joiners all stole from the same few victims"
    search.finish_job()
    assert cluster.list_evicted_nodes() == []
    assert all(node.wait_for_event("finished")["task_count"] > 0 for node in joiners)


def test_memory_and_descriptors_follow_live_membership(cluster, search):
    search.task_sleep_us = 5000
    nodes = search.start_job(3)

    def replace_nodes(round_count):
        for _ in range(round_count):
            cluster.remove_nodes(cluster.start_busy_nodes(10, worker_count=1))

    def measure_heap_kib(node):
        with open(f"/proc/{node.pid}/status") as status:
            return next(int(line.split()[1]) for line in status if line.startswith("RssAnon"))

    def count_descriptors(node):
        return len(os.listdir(f"/proc/{node.pid}/fd"))

    descriptor_limit = max(map(count_descriptors, nodes)) + 8
    replace_nodes(5)
    initial_heap_kib = {node: measure_heap_kib(node) for node in nodes}
    replace_nodes(25)
    for node in nodes:
        assert measure_heap_kib(node) < initial_heap_kib[node] + 2048
        wait_until(lambda: count_descriptors(node) <= descriptor_limit, "the closing of unused connections")
    search.finish_job()
