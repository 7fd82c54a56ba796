#!/usr/bin/python3
"""Measure global references on real processes of this machine, check the answers, and print JSON lines."""

import argparse
import json
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cluster"))

from cluster import Cluster  # noqa: E402
from object_job import ObjectJob  # noqa: E402
from processes import Document, Process, wait_until  # noqa: E402


def start_home(job: ObjectJob, node_count: int) -> Process:
    home = job.start_nodes(node_count)[-1]
    job.run_tool("create", "--home", home.get_node_id())
    return home


def measure_leave(job: ObjectJob, home: Process) -> float:
    """Return the seconds from the notice to the event `left`."""
    job.cluster.remove_nodes([home])
    (leaving,), (left,) = home.read_events("leaving"), home.read_events("left")
    return float(left["unix_time_ns"] - leaving["unix_time_ns"]) / 1e9


def measure_throughput(job: ObjectJob) -> Document:
    start_home(job, 3)
    report = job.run_tool("drive", "--operations", 5_000_000, "--batch-size", 1024, "--batches", 8)
    job.finish_job()
    return report


def measure_task_throughput(job: ObjectJob) -> Document:
    """One worker on each of four nodes operates on one home, and records its history."""
    job.arguments += ["--batch-size", 4096]
    start_home(job, 4)
    job.start_file.touch()
    time.sleep(0.5)
    first_count, start_time = job.get_invocation_count(), time.monotonic()
    time.sleep(2)
    rate = (job.get_invocation_count() - first_count) / (time.monotonic() - start_time)
    job.start_file.unlink()
    job.finish_job()
    return {"operations_per_second": round(rate)}


def measure_latency(job: ObjectJob) -> Document:
    start_home(job, 3)
    options = ["--objects", 100, "--operations", 10_000, "--batch-size", 1, "--batches", 1]
    report = job.run_tool("drive", *options)
    job.finish_job()
    return report


def measure_saved_read(job: ObjectJob) -> Document:
    """A client reads an accumulator that tasks update all the time, so each reply waits for a snapshot."""
    job.cluster.program = "gated-search"
    job.arguments = ["--default-problem", "--checkpoint-interval-ms", 50]
    job.start_nodes(32)
    latencies_ms = []
    pipe = subprocess.PIPE
    with subprocess.Popen(job.get_client_command(), stdin=pipe, stdout=pipe, text=True) as client:
        assert client.stdout
        for _ in range(30):
            time.sleep(0.3)
            start_time = time.monotonic()
            print(json.dumps({"op": "read", "name": "attempts"}), file=client.stdin, flush=True)
            assert json.loads(client.stdout.readline())["ok"]
            latencies_ms.append(1000 * (time.monotonic() - start_time))
    return {"median_ms": statistics.median(latencies_ms), "max_ms": max(latencies_ms)}


def measure_resumption(job: ObjectJob) -> Document:
    """Three nodes are killed with a million logged operations. One node replaces them."""
    start_home(job, 3)
    job.run_tool("drive", "--operations", 1_000_000, "--batch-size", 1024, "--batches", 8)
    job.run_client([{"op": "create", "name": "x", "value": 1}])
    job.cluster.kill_nodes(job.cluster.nodes)
    start_time = time.time()
    node = job.cluster.start_node(worker_count=1)
    assert job.run_client([{"op": "read", "name": "x"}])[0]["value"] == 1
    reply_seconds = time.time() - start_time
    task_seconds = node.wait_for_event("first_task")["unix_time_ns"] / 1e9 - start_time
    return {"first_task_seconds": task_seconds, "first_reply_seconds": reply_seconds}


def measure_relocation(job: ObjectJob) -> Document:
    home = start_home(job, 6)
    job.start_load(1_000_000)
    time.sleep(0.3)
    leave_seconds = measure_leave(job, home)
    job.cluster.signal_nodes([job.find_home(job.object_count)], signal.SIGKILL)
    job.find_home(job.object_count)
    job.finish_load()
    return {"leave_seconds": leave_seconds, **job.finish_job()}


def measure_move(job: ObjectJob, object_count: int, value_size: int) -> Document:
    home = start_home(job, 4)
    options = ["--objects", object_count, "--value-size", value_size]
    options += ["--batch-size", min(8192, (8 << 20) // value_size)]
    job.run_tool("create-blobs", "--home", home.get_node_id(), *options)
    job.start_load(0, client_count=1, batch_size=16)
    wait_until(lambda: job.get_invocation_count() > 4 * job.object_count, "operations")
    leave_seconds = measure_leave(job, home)
    (load,) = job.finish_load()
    job.run_tool("verify-blobs", *options)
    return {
        "leave_seconds": leave_seconds,
        "megabytes_per_second": object_count * value_size / leave_seconds / 1e6,
        "max_wait_ns": job.finish_job()["max_wait_ns"],
        "operations_per_second": load["operations_per_second"],
    }


def run_search(job: ObjectJob, program: str, node_count: int, *arguments: object) -> Document:
    options = ["--json", "--nodes", node_count, "--workers", 1]
    process = job.cluster.run_process(program, "run", *options, *arguments, timeout_s=300)
    process.assert_exit_code(0)
    document: Document = json.loads(process.read_stdout())
    return document


def measure_traffic(job: ObjectJob) -> Document:
    task_count = 200_000
    totals = run_search(job, "reference-traffic", 8, "--task-count", task_count)["statistics"]
    return {
        "efficiency": task_count * 276e-6 / totals["granted_worker_seconds"],
        "object_wait_share": totals["object_wait_worker_seconds"] / totals["granted_worker_seconds"],
    }


MEASUREMENTS: dict[str, Callable[[ObjectJob], Any]] = {
    "throughput": measure_throughput,
    "task_throughput": measure_task_throughput,
    "latency": measure_latency,
    "saved_read": measure_saved_read,
    "resumption": measure_resumption,
    "relocation": measure_relocation,
    "move_gibibyte": lambda job: measure_move(job, 16384, 65536),
    "move_million": lambda job: measure_move(job, 1_000_000, 1074),
    "local": lambda job: run_search(job, "reference-benchmark", 4, "local")["result"],
    "bounds": lambda job: run_search(job, "reference-benchmark", 32, "--tasks", 32, "bounds")["result"],
    "traffic": measure_traffic,
}


def measure_on_cluster(name: str, cluster: Cluster) -> Document:
    return dict(MEASUREMENTS[name](ObjectJob(cluster)))


def run_measurements(description: str, measurements: Mapping[str, Callable[[Cluster], Document]]) -> None:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--only", nargs="+", choices=measurements, default=list(measurements))
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for name in arguments.only * arguments.repeats:
        with tempfile.TemporaryDirectory() as directory:
            cluster = Cluster(Path(directory))
            try:
                print(json.dumps({"name": name, **measurements[name](cluster)}), flush=True)
            finally:
                cluster.kill_processes()


if __name__ == "__main__":
    run_measurements(__doc__, {name: partial(measure_on_cluster, name) for name in MEASUREMENTS})
