"""Busy objects starve no heartbeat, copy or wave. These tests need LIFELINE_HEAVY_TESTS=1."""

import asyncio
import contextlib
import os
import random
import signal
import time

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from limit_job import mark_heavy_test

from cluster import DONE_LATENCY_LIMIT_S, NOTICE_S
from processes import DEFAULT_TIMEOUT_S, poll_condition, throttle_process
from proxy import ProxyNetwork

pytestmark = mark_heavy_test

LATE_HANDOVER_ERROR = "the handover was incomplete at the leave timeout"


def assert_leave_promise(cluster, leavers):
    """The notice of every leaver has begun by now."""
    poll_condition(lambda: not any(node.is_running() for node in leavers), NOTICE_S)
    late_count = sum(node.get_exit_code() != 0 for node in leavers)
    assert not cluster.has_ended(), cluster.read_result()
    are_late = all(LATE_HANDOVER_ERROR in node.read_stderr() for node in leavers if node.wait_for_exit() != 0)
    assert_promise(late_count == 0, f"{late_count} of {len(leavers)} leavers miss their notice", are_late)


def replace_members_by_joiners(cluster, leavers, worker_count):
    for node in cluster.start_nodes(24, worker_count=worker_count):
        node.wait_for_event("joined")
    time.sleep(3)
    cluster.signal_nodes(leavers, signal.SIGTERM)
    assert_leave_promise(cluster, leavers)


def test_founder_of_a_growing_table_leaves_within_its_notice(cluster):
    cluster.program = "lifeline-table-search"
    arguments = ["--key-count", 20_000_000] if HAS_TRIGGER else ["--key-count", 64_000, "--sleep-us", 10**6]
    founders = cluster.start_busy_nodes(
        1, *arguments, "--value-size", 200, "--control", "release", worker_count=4
    )
    time.sleep(1)
    replace_members_by_joiners(cluster, founders, worker_count=4)


def test_replicas_of_a_table_that_tasks_read_leave_within_their_notice(cluster):
    cluster.program = "lifeline-table-search"
    key_count = 600_000
    arguments = ["--key-count", key_count, "--value-size", 200, "--control", "release"]
    arguments += ["--sleep-us", 20_000 if HAS_TRIGGER else 500_000]
    nodes = cluster.start_nodes(5, *arguments, worker_count=4)
    cluster.wait_for_status(
        lambda status: sum(node["object_count"] for node in status["nodes"]) >= key_count, "the table", 180
    )
    cluster.wait_for_stable_members(nodes)
    time.sleep(3)
    replace_members_by_joiners(cluster, nodes, worker_count=4 if HAS_TRIGGER else 0)


def test_leavers_keep_their_notice_while_a_table_fills_on_little_cpu_time(cluster):
    node_count = 32
    cpus = sorted(os.sched_getaffinity(0))[:2]
    cluster.command_prefix = ["taskset", "--cpu-list", ",".join(map(str, cpus))]
    if HAS_TRIGGER:
        cluster.program = "lifeline-table-search"
        arguments = ["--key-count", 2_000_000, "--value-size", 2000, "--batch-reads"]
    else:
        cluster.program = "shared-state-search"
        arguments = ["--compute-us", 276]
    cluster.start_node(*arguments, worker_count=0).wait_for_event("founded")
    members, leavers = cluster.start_nodes(node_count, worker_count=1), []
    for node in members:
        node.wait_for_event("joined")
    generator = random.Random(1)
    for fraction in [0.5, -0.25, 0.125, -0.5, 0.25, -0.125] * 2:
        time.sleep(5)
        count = round(fraction * node_count)
        members += cluster.start_nodes(count, worker_count=1)
        joined_nodes = [node for node in members if node.read_events("joined")]
        for node in generator.sample(joined_nodes, max(0, -count)):
            cluster.signal_nodes([node], signal.SIGTERM)
            members.remove(node)
            leavers.append(node)
    assert_leave_promise(cluster, leavers)


@mark_known_issue("a node that is stopped for most of the time still limits a short closure", False)
def test_further_slow_node_does_not_slow_a_closure(cluster):
    cluster.program = "closure-benchmark"
    state_count = 20_000_000

    def measure_closure(job_name, running_shares):
        cluster.job_directory = cluster.directory / job_name
        start_time = time.monotonic()
        with contextlib.ExitStack() as stack:
            for share in running_shares:
                node = cluster.start_node(state_count, worker_count=1)
                node.wait_for_event("joined")
                stack.enter_context(throttle_process(node, 0.1 * share, 0.1 * (1 - share)))
            result = cluster.wait_for_result(10 * DEFAULT_TIMEOUT_S)["result"]
        assert result == {"state_count": state_count, "checksum": state_count * (state_count - 1) // 2}
        return time.monotonic() - start_time

    reference_time_s = measure_closure("reference", [0.4] * 6)
    ratio = measure_closure("job", [0.4] * 6 + [0.07 if HAS_TRIGGER else 0.4]) / reference_time_s
    assert_promise(ratio <= 1.6, f"the further node multiplies the time by {ratio:.1f}", ratio <= 20)


class DelayingNetwork(ProxyNetwork):
    """Delivers all bytes `delay_s` late, and breaks no link."""

    delay_s = 0

    async def _copy_bytes(self, link, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                await asyncio.sleep(self.delay_s)
                writer.write(data)
                await writer.drain()


def test_job_ends_within_5_s_while_nodes_join_and_leave(cluster, search):
    """The delay stands for the deeper tree and the queues of a large cluster."""
    search.task_count = 200
    with contextlib.closing(DelayingNetwork(cluster)) as network:
        nodes = [network.start_node(*search.get_arguments()) for _ in range(3)]
        cluster.wait_for_stable_members(nodes)
        search.wait_for_final_task()
        network.delay_s = 0.05 if HAS_TRIGGER else 0
        joiners = []

        def replace_joiners(duration_s):
            deadline = time.monotonic() + duration_s
            while time.monotonic() < deadline and not poll_condition(cluster.has_ended, 0.25):
                if len(joiners) >= 6:
                    joiners.pop(0).send_signal(signal.SIGTERM)
                joiners.append(network.start_node())

        replace_joiners(2)
        search.release_final_task()
        replace_joiners(DONE_LATENCY_LIMIT_S + 1)
        has_ended = cluster.has_ended()
        assert cluster.wait_for_result()["result"] == search.get_result()
    assert_promise(has_ended, "the result comes only after the last join", has_known_symptom=True)
