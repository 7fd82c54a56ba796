"""Spare threads run other tasks while claims wait for a paused replica, and the result stays exact."""

import contextlib
import signal
from pathlib import Path

import pytest

from processes import wait_until

WORKER_COUNT = 2
MAX_THREAD_COUNT = 16 * WORKER_COUNT
# The memory limit always admits one spare thread. Under a sanitizer, threads are too large for many more.
BLOCKED_TASK_COUNT = WORKER_COUNT + 1
LONG_LEASE = ("--lease-ms", 60_000)


def count_worker_threads(node):
    names = []
    for path in Path(f"/proc/{node.pid}/task").glob("*/comm"):
        with contextlib.suppress(OSError):  # The thread has ended.
            names.append(path.read_text())
    return names.count("lifeline-worker\n")


def start_job(search, node_count, *arguments):
    return search.start_job(node_count, "--claim-period", 16, *arguments, worker_count=WORKER_COUNT)


def wait_for_blocked_tasks(search, node):
    wait_until(lambda: search.count_pending_claims(node) >= BLOCKED_TASK_COUNT, f"blocked tasks on {node}")


def test_spare_threads_start_up_to_the_limit_and_end_when_idle(cluster, search):
    paused_node, *nodes = start_job(search, 3, *LONG_LEASE)
    cluster.signal_nodes([paused_node], signal.SIGSTOP)

    def count_occupied_threads(node):
        return search.count_pending_claims(node) + search.read_final_task_pids("started").count(node.pid)

    wait_until(lambda: all(count_occupied_threads(node) == MAX_THREAD_COUNT for node in nodes), "all threads")
    assert all(count_worker_threads(node) == MAX_THREAD_COUNT for node in nodes)
    cluster.signal_nodes([paused_node], signal.SIGCONT)
    status = cluster.wait_for_members([paused_node, *nodes])
    assert all(member["busy_worker_count"] <= WORKER_COUNT for member in status["nodes"])

    search.wait_for_final_task()
    wait_until(lambda: all(count_worker_threads(node) == WORKER_COUNT for node in nodes), "no spare thread")
    assert all(len(node.read_events("all_workers_busy")) == 1 for node in nodes)
    statistics = search.finish_job()["statistics"]
    granted_seconds = statistics.pop("granted_worker_seconds")
    used_seconds = sum(value for name, value in statistics.items() if name.endswith("_worker_seconds"))
    assert used_seconds <= 1.25 * granted_seconds  # The paused node's tasks and extra permits overlap.


def test_search_without_blocking_operations_starts_no_spare_thread(cluster, search):
    nodes = search.start_job(3, worker_count=WORKER_COUNT)
    cluster.wait_for_progress(nodes)
    assert [count_worker_threads(node) for node in nodes] == [WORKER_COUNT] * 3
    search.finish_job()


@pytest.mark.sanitizer
@pytest.mark.parametrize("fault", [signal.SIGTERM, signal.SIGKILL], ids=["leave", "crash"])
def test_node_with_blocked_tasks_departs(cluster, search, fault):
    paused_node, departing_node, other_node = start_job(search, 3, *LONG_LEASE)
    cluster.signal_nodes([paused_node], signal.SIGSTOP)
    wait_for_blocked_tasks(search, departing_node)
    cluster.signal_nodes([departing_node], fault)
    cluster.signal_nodes([paused_node], signal.SIGCONT)
    if fault == signal.SIGTERM:
        cluster.assert_left([departing_node])
    cluster.wait_for_progress([paused_node, other_node])
    search.finish_job()


@pytest.mark.sanitizer
def test_node_with_blocked_tasks_is_fenced(cluster, search):
    paused_node, fenced_node, other_node = nodes = start_job(search, 3, "--lease-ms", 6000)
    cluster.signal_nodes([paused_node], signal.SIGSTOP)
    wait_for_blocked_tasks(search, fenced_node)
    cluster.signal_nodes([fenced_node], signal.SIGSTOP)
    cluster.signal_nodes([paused_node], signal.SIGCONT)
    cluster.wait_for_members([paused_node, other_node])
    cluster.signal_nodes([fenced_node], signal.SIGCONT)
    fenced_node.wait_for_event("fenced")
    cluster.wait_for_progress(nodes)
    search.finish_job()
