#!/usr/bin/env python3
"""Measures snapshots and restores of a large table on real processes. Needs `make build-tests`.

Every case ends with a check of the exact result. Storage is slowed by slow_storage.cpp.
"""

import argparse
import itertools
import os
import random
import signal
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cluster"))

from cluster import Cluster  # noqa: E402
from processes import Process, wait_until  # noqa: E402
from state_search import StateSearch  # noqa: E402
from temporary_cluster import open_temporary_cluster  # noqa: E402

MEGABYTE = 10**6
SMALL_VALUE_SIZE = 2
LARGE_VALUE_SIZE = 10_000


def get_snapshot_size(state: StateSearch) -> int:
    return sum(path.stat().st_size for path in state.list_snapshots()[-1].iterdir())


def take_snapshot(cluster: Cluster) -> float:
    """Return the seconds that it took."""
    start_time = time.monotonic()
    cluster.run_process(
        "lifeline", "snapshot", "--job-dir", cluster.job_directory, timeout_s=600
    ).assert_exit_code(0)
    return time.monotonic() - start_time


def get_cpu_seconds(nodes: Sequence[Process]) -> float:
    stats = [Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in nodes]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def describe_peak_memory(nodes: Sequence[Process]) -> str:
    peaks = [node.read_peak_memory_mib() * 2**20 / MEGABYTE for node in nodes]
    return f"peak memory {max(peaks):.0f} MB, mean {sum(peaks) / len(peaks):.0f} MB"


def get_longest_update_gap_ms(state: StateSearch) -> float:
    """Return the longest time without an acknowledged update since the previous call."""
    path = state.control_directory / "acknowledged"
    times_ns = sorted(map(int, path.rename(path.with_suffix(".old")).read_text().split()))
    return max(later - earlier for earlier, later in itertools.pairwise(times_ns)) / 1e6


def measure_churn(cluster: Cluster, scale: float) -> None:
    """8 nodes at 10 MB/s each; every 2 s one joins, or a random one leaves."""
    state = StateSearch(cluster, int(10**7 * scale), SMALL_VALUE_SIZE)
    state.set_limits(bytes_per_second=10 * MEGABYTE)
    nodes = state.start_job(8, "--snapshot-interval-s", 5)
    start_ns = time.time_ns()
    generator = random.Random(1)
    for step in range(60):
        if step % 2 == 0:
            nodes.append(cluster.start_node(worker_count=1))
        else:
            cluster.signal_nodes([nodes.pop(generator.randrange(len(nodes) - 1))], signal.SIGTERM)
        time.sleep(2)
    saved, failed = (
        [event for event in state.list_events(name) if event["unix_time_ns"] > start_ns]
        for name in ("snapshot_saved", "snapshot_failed")
    )
    print(
        f"{len(saved)} snapshots of {get_snapshot_size(state) / MEGABYTE:.0f} MB saved, {len(failed)} failed"
    )
    cluster.kill_nodes(nodes)
    state.set_limits()
    state.finish_job(cluster.start_nodes(4), timeout_s=600)


def measure_late_notice(cluster: Cluster, scale: float) -> None:
    """8 nodes at 20 MB/s each; seven get their notice, and the eighth 0.5 s later."""
    state = StateSearch(cluster, int(10**7 * scale), SMALL_VALUE_SIZE)
    state.set_limits(bytes_per_second=20 * MEGABYTE)
    nodes = state.start_job(8, "--snapshot-interval-s", 0)
    notice_ns = time.time_ns()
    cluster.signal_nodes(nodes[1:], signal.SIGTERM)
    time.sleep(0.5)
    cluster.signal_nodes(nodes[:1], signal.SIGTERM)
    print("exit codes", [node.wait_for_exit() for node in nodes])
    for event in state.list_events("snapshot_saved"):
        print(f"{event['detail']} saved {(event['unix_time_ns'] - notice_ns) / 1e9:.1f} s after the notice")
    print(f"{get_snapshot_size(state) / MEGABYTE:.0f} MB;", nodes[0].read_stderr().strip())
    state.set_limits()
    state.finish_job(cluster.start_nodes(4), timeout_s=600)


def measure_restore(cluster: Cluster, scale: float) -> None:
    """A snapshot of four times each node's memory limit, from 48 nodes onto 6, 48 and 24, at 20 MB/s each."""
    memory_limit, bytes_per_second = int(200 * MEGABYTE * scale), 20 * MEGABYTE
    state = StateSearch(cluster, 4 * memory_limit // LARGE_VALUE_SIZE, LARGE_VALUE_SIZE)
    nodes = state.start_job(48, "--snapshot-interval-s", 0)
    take_snapshot(cluster)
    state.set_limits(bytes_per_second, memory_limit)
    size = get_snapshot_size(state)
    print(f"snapshot of {size / MEGABYTE:.0f} MB, memory limit {memory_limit / MEGABYTE:.0f} MB")
    print(f"first run: {describe_peak_memory(nodes)}")
    cluster.kill_nodes(nodes)
    nodes = cluster.start_nodes(6, worker_count=1)
    print("6 nodes:", wait_until(lambda: state.list_events("snapshot_warning"), "a warning")[-1]["detail"])
    for node_count in (48, 24):
        # A kill during an alert would count as a crash that a task has caused.
        wait_until(lambda: not list(cluster.job_directory.glob("run-*/memory-alert-*")), "no memory alert")
        cluster.kill_nodes(nodes)
        start_s = time.time()
        nodes = cluster.start_nodes(node_count, "--snapshot-interval-s", 0, worker_count=1)
        state.wait_until_working()
        first_task_s = time.time()
        cluster.wait_for_status(lambda status: status["unloaded_shard_count"] == 0, "the last load")
        loaded_s = time.time()
        cluster.wait_for_stable_members(nodes)
        founding_s = state.list_events("founded")[-1]["unix_time_ns"] / 1e9
        print(
            f"{node_count} nodes: founded after {founding_s - start_s:.2f} s; from then, first task after "
            f"{first_task_s - founding_s:.2f} s and all loaded after {loaded_s - founding_s:.2f} s; "
            f"parallel read time {size / node_count / bytes_per_second:.2f} s; {describe_peak_memory(nodes)}"
        )
    time.sleep(5)
    take_snapshot(cluster)
    print(f"after a further snapshot: {describe_peak_memory(nodes)}")
    state.finish_job(nodes, timeout_s=600)


def measure_cost(cluster: Cluster, scale: float) -> None:
    """3 nodes with 1 GiB of small entries each, whose tasks insert into random pages, on the local disk."""
    state = StateSearch(cluster, int(9 * 10**6 * scale), SMALL_VALUE_SIZE)
    nodes = state.start_job(3, "--snapshot-interval-s", 0, "--insertions-per-task", 5, "--update-clock")
    print(describe_peak_memory(nodes))
    time.sleep(5)
    get_longest_update_gap_ms(state)
    for has_snapshot in [False, True] * 4:
        start_cpu_s, end_time = get_cpu_seconds(nodes), time.monotonic() + 4
        label = f"a snapshot in {take_snapshot(cluster):.2f} s" if has_snapshot else "no snapshot"
        time.sleep(max(0, end_time - time.monotonic()))
        cpu_s = (get_cpu_seconds(nodes) - start_cpu_s) / len(nodes)
        gap_ms = get_longest_update_gap_ms(state)
        print(f"4 s with {label}: {cpu_s:.2f} CPU seconds per node, updates paused for up to {gap_ms:.0f} ms")
    print(f"snapshot of {get_snapshot_size(state) / MEGABYTE:.0f} MB; {describe_peak_memory(nodes)}")
    state.finish_job(nodes, timeout_s=600)


def measure_increments(cluster: Cluster, scale: float) -> None:
    """A table of 200 MB on 3 nodes that does not change."""
    state = StateSearch(cluster, int(200_000 * scale), 1000)
    nodes = state.start_job(3, "--snapshot-interval-s", 0)
    for _ in range(6):
        seconds = take_snapshot(cluster)
        written_size = sum(path.stat().st_size for path in state.list_snapshots()[-1].glob("node-*"))
        size = get_snapshot_size(state)
        print(f"wrote {written_size / MEGABYTE:.2f} of {size / MEGABYTE:.0f} MB in {seconds:.2f} s")
    state.finish_job(nodes, timeout_s=600)


def measure_leave(cluster: Cluster, scale: float) -> None:
    """Half of 6 nodes, with 1 GiB of objects in the replicas of each, get their notice while tasks insert."""
    state = StateSearch(cluster, int(2 * 2**30 * scale) // LARGE_VALUE_SIZE, LARGE_VALUE_SIZE)
    nodes = state.start_job(6, "--snapshot-interval-s", 0, "--insertions-per-task", 1)
    print(describe_peak_memory(nodes))
    notice_ns = time.time_ns()
    cluster.remove_nodes(nodes[:3])
    exit_s = (time.time_ns() - notice_ns) / 1e9
    left_times = [f"{(event['unix_time_ns'] - notice_ns) / 1e9:.2f}" for event in state.list_events("left")]
    print(f"left after {', '.join(left_times)} s, and all had exited after {exit_s:.2f} s")
    state.finish_job(nodes[3:], timeout_s=600)


CASES: dict[str, Callable[[Cluster, float], None]] = {
    "churn": measure_churn,
    "late-notice": measure_late_notice,
    "restore": measure_restore,
    "cost": measure_cost,
    "increments": measure_increments,
    "leave": measure_leave,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--scale", type=float, default=1, help="Multiplies the size of the table")
    arguments = parser.parse_args()
    print(CASES[arguments.case].__doc__)
    with open_temporary_cluster("lifeline-snapshots-") as cluster:
        CASES[arguments.case](cluster, arguments.scale)
        print("the result is exact")


if __name__ == "__main__":
    main()
