"""The bounds on done, joins and leaves, in jobs that are scaled down together with their CPUs or links."""

import signal
import sys
import time

from known_issue import (
    HAS_TRIGGER,
    assert_exit_promise,
    assert_promise,
    assert_time_promise,
    mark_known_issue,
)

from cluster import DONE_LATENCY_LIMIT_S, NOTICE_S
from processes import DEFAULT_TIMEOUT_S, get_single_cpu_prefix, poll_condition

LATE_HANDOVER_ERROR = "the handover was incomplete at the leave timeout"


@mark_known_issue("the time to merge and rebuild a result grows with its size", False)
def test_large_map_is_reported_within_5_s_on_a_loaded_cpu(cluster):
    cluster.program = "synthetic-search"
    cluster.command_prefix = get_single_cpu_prefix()
    for _ in range(2):
        cluster.start_process(sys.executable, "-c", "while True: pass")
    arguments = ["--task-count", 2_000_000, "--string-keys", "--key-count", 2**62 if HAS_TRIGGER else 1000]
    cluster.start_nodes(3, *arguments, worker_count=1)
    start_time = time.monotonic()
    document = cluster.wait_for_result(5 * DEFAULT_TIMEOUT_S)
    duration_s = time.monotonic() - start_time
    assert document["state"] == "finished", document
    done_unix_time_ns = (cluster.job_directory / "result.json").stat().st_mtime_ns
    delay_s = (done_unix_time_ns - document["statistics"]["last_task_unix_time_ns"]) / 1e9
    assert_time_promise(delay_s, DONE_LATENCY_LIMIT_S, 3 * DEFAULT_TIMEOUT_S, "the result's report")
    assert_time_promise(duration_s, 28, 5 * DEFAULT_TIMEOUT_S, "the job")


@mark_known_issue("the start and the connections of each joiner take CPU time", False)
def test_burst_of_joiners_on_one_cpu_gets_work_within_2_s(cluster):
    cluster.program = "synthetic-search"
    cluster.command_prefix = get_single_cpu_prefix()
    cluster.start_busy_nodes(3, "--task-count", 10**9, "--task-ns", 10**7, "--sleep")
    joiners = cluster.start_nodes(70 if HAS_TRIGGER else 4, worker_count=1)
    delay_s = max(
        (node.wait_for_event("first_task")["unix_time_ns"] - node.start_unix_time_ns) / 1e9
        for node in joiners
    )
    assert_time_promise(delay_s, 2, DEFAULT_TIMEOUT_S, "the slowest joiner's first task")


@mark_known_issue("the handover of each leaver takes CPU time", False)
def test_burst_of_leavers_on_a_loaded_cpu_exits_within_the_notice(cluster):
    cluster.program = "synthetic-search"
    cluster.command_prefix = get_single_cpu_prefix()
    cluster.start_busy_nodes(3, "--task-count", 10**9, "--task-ns", 10**8, "--sleep")
    leavers = []
    for _ in range(10 if HAS_TRIGGER else 1):
        leavers += cluster.start_nodes(4, worker_count=1)
        poll_condition(lambda: all(node.read_events("first_task") for node in leavers[-4:]), 1)
    # Low CPU weights stand for the load of further leavers, which would starve concurrent tests.
    for node in leavers:
        node.set_session_cpu_weight(1 / 64 if HAS_TRIGGER else 1)
    for _ in range(4):
        cluster.start_process(sys.executable, "-c", "while True: pass")
    cluster.signal_nodes(leavers, signal.SIGTERM)
    poll_condition(lambda: not any(node.is_running() for node in leavers), NOTICE_S)
    late_count = sum(node.get_exit_code() != 0 for node in leavers)
    for node in leavers:
        if node.is_running():
            node.set_session_cpu_weight(1)
    failed_leavers = [node for node in leavers if node.wait_for_exit() != 0]
    # A leaver that misses its notice counts as a crash, so several can lose a shard.
    late_leavers = [node for node in failed_leavers if LATE_HANDOVER_ERROR in node.read_stderr()]
    lost_leavers = [node for node in failed_leavers if late_leavers and "_lost" in node.read_stderr()]
    are_late = set(failed_leavers) <= {*late_leavers, *lost_leavers}
    assert_promise(late_count == 0, f"{late_count} of {len(leavers)} leavers miss their notice", are_late)


@mark_known_issue("a handover on links that keyed spawns saturate outlasts the notice", False)
def test_nodes_with_many_keys_leave_within_their_notice_on_slow_links(cluster, network):
    cluster.program = "closure-benchmark"
    network.search.get_arguments = lambda: [100_000_000, "--sleep-period", 20]
    nodes = [network.start_node() for _ in range(6)]
    cluster.wait_for_stable_members(nodes)
    # A loaded host continues with fewer keys.
    poll_condition(lambda: (cluster.get_status() or {}).get("task_count", 0) >= 500_000, 12)
    for host in network.hosts.values():
        network.namespaces.set_link_rate(host, megabits_per_second=4 if HAS_TRIGGER else 1000)
    leavers = nodes[4:]
    cluster.signal_nodes(leavers, signal.SIGTERM)
    poll_condition(lambda: not any(node.is_running() for node in leavers), NOTICE_S + 2)
    has_kept_notice = not any(node.is_running() for node in leavers)
    for node in leavers:
        assert_exit_promise(node, LATE_HANDOVER_ERROR)
    assert_promise(has_kept_notice, "a leaver has exited after its notice", has_known_symptom=True)
