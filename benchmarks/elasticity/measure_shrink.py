#!/usr/bin/python3
"""Shrink a job of real processes on this machine, and print its shards, memory, snapshot size and join time.

Every node's partial result is a histogram of the same keys. LIFELINE_BIN_DIR selects the build.
"""

import argparse
import json
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cluster"))

from cluster import Cluster  # noqa: E402
from processes import Document, Process  # noqa: E402

TASK_DURATION_S = 0.001
SETTLING_TIME_S = 10
JOINER_COUNT = 20


def read_anonymous_memory_mb(node: Process) -> float:
    lines = Path(f"/proc/{node.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon:")) / 1000


def measure_state(cluster: Cluster, nodes: list[Process]) -> Document:
    """The memory is read first, because a snapshot allocates some."""
    memory_mb = statistics.mean(map(read_anonymous_memory_mb, nodes))
    cluster.take_snapshot()
    status = cluster.wait_for_members(nodes)
    snapshot = cluster.job_directory / f"run-{status['run_count']}" / f"snapshot-{status['latest_snapshot']}"
    return {
        "node_count": len(nodes),
        "task_shard_count": status.get("task_shard_count"),
        "mean_memory_mb": round(memory_mb, 1),
        "snapshot_mb": round(sum(path.stat().st_size for path in snapshot.iterdir()) / 1e6, 2),
    }


def measure_join_ms(cluster: Cluster) -> float:
    """Return the time from a new node's first event to the one at which its workers are busy."""
    node = cluster.start_node(worker_count=1)
    busy_time_ns = node.wait_for_event("all_workers_busy")["unix_time_ns"]
    return float(busy_time_ns - node.wait_for_event("started")["unix_time_ns"]) / 1e6


def measure_shrink(cluster: Cluster, peak_count: int, final_count: int, key_count: int) -> None:
    cluster.program = "synthetic-search"
    arguments = ["--task-count", 10**9, "--key-count", key_count, "--sleep"]
    arguments += ["--task-ns", round(TASK_DURATION_S * 1e9), "--snapshot-interval-s", 3600]
    nodes = cluster.start_busy_nodes(final_count, *arguments, worker_count=1)
    filling_time_s = 2 * key_count * TASK_DURATION_S
    time.sleep(filling_time_s)
    print(json.dumps({"step": "before", **measure_state(cluster, nodes)}), flush=True)
    leavers = cluster.start_busy_nodes(peak_count - final_count, worker_count=1)
    time.sleep(filling_time_s)
    print(json.dumps({"step": "peak", **measure_state(cluster, nodes + leavers)}), flush=True)
    cluster.remove_nodes(leavers)
    time.sleep(SETTLING_TIME_S)
    print(json.dumps({"step": "after", **measure_state(cluster, nodes)}), flush=True)
    join_times_ms = [measure_join_ms(cluster) for _ in range(JOINER_COUNT)]
    print(json.dumps({"median_join_ms": statistics.median(join_times_ms), "max_join_ms": max(join_times_ms)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peak-nodes", type=int, default=200)
    parser.add_argument("--final-nodes", type=int, default=10)
    parser.add_argument("--key-count", type=int, default=10_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            measure_shrink(cluster, arguments.peak_nodes, arguments.final_nodes, arguments.key_count)
        finally:
            cluster.kill_processes()


if __name__ == "__main__":
    main()
