#!/usr/bin/python3
"""Measure large shared states on real processes of this machine, check them, and print JSON lines."""

import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cluster"))

from cluster import Cluster  # noqa: E402
from measure_objects import run_measurements  # noqa: E402
from object_workload import ObjectWorkload  # noqa: E402
from processes import Document  # noqa: E402

SETTLING_TIME_S = 4


def measure_pause(arguments: str, cluster: Cluster) -> Document:
    workload = ObjectWorkload(cluster, ["--workload", *arguments.split()])
    workload.run_all_stages()
    return {"longest_pause_ms": round(workload.read_longest_pause_s() * 1000)}


def measure_placement(cluster: Cluster) -> Document:
    """400 MB of table entries, while the oldest nodes leave and new ones join."""
    arguments = ["--workload", "values", "--keys", 40_000_000, "--value-size", 10_000]
    workload = ObjectWorkload(cluster, arguments, worker_count=1)
    workload.start_nodes(4)
    workload.wait_for_updates()
    steps = []
    for node_count in (8, 12, 9, 24, 40, 30):
        nodes = workload.list_running_nodes()
        workload.start_nodes(max(0, node_count - len(nodes)))
        cluster.remove_nodes(nodes[:-node_count])
        time.sleep(SETTLING_TIME_S)
        steps.append([node_count, len(workload.list_shards()), round(workload.measure_imbalance(), 2)])
    workload.suspend_job()
    workload.resume_and_finish_job(4)
    pause_ms = round(workload.read_longest_pause_s() * 1000)
    return {"nodes_shards_imbalance": steps, "longest_pause_ms": pause_ms}


MEASUREMENTS: dict[str, Callable[[Cluster], Document]] = {
    "histogram": partial(measure_pause, "histogram --keys 900000"),
    "ten_histograms": partial(measure_pause, "histogram --keys 9000000 --objects 10"),
    "zipf_histogram": partial(measure_pause, "histogram --keys 900000 --passes 10 --zipf"),
    "accumulators": partial(measure_pause, "accumulators --keys 10000000"),
    "zipf_accumulators": partial(measure_pause, "accumulators --keys 10000000 --zipf"),
    "table": partial(measure_pause, "table --keys 10000000"),
    "zipf_table": partial(measure_pause, "table --keys 10000000 --zipf"),
    "largest_values": partial(measure_pause, "values --keys 32000 --value-size 16000000"),
    "slow_combine": partial(measure_pause, "slow-combine --keys 1000 --combine-ms 3000"),
    "placement": measure_placement,
}


if __name__ == "__main__":
    run_measurements(__doc__, MEASUREMENTS)
