#!/usr/bin/env python3
"""Measures what a slow node costs a job on this host, and how long the `add` of a task stays invisible."""

import argparse
import contextlib
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(REPOSITORY_DIRECTORY / "tests/cluster"), str(REPOSITORY_DIRECTORY / "tools/promises")]

from cluster import Cluster  # noqa: E402
from namespace_network import BRIDGE_HOST, NamespaceNetwork  # noqa: E402
from processes import BIN_DIRECTORY, Process, throttle_process  # noqa: E402

CLUSTER_SIZE = 6
# Each lasts about 20 s on CLUSTER_SIZE nodes of two workers.
CPU_WORKLOADS: dict[str, list[object]] = {
    "plain": ["--task-count", 48_000, "--sleep-us", 5000],
    "rounds": ["--task-count", 2400, "--sleep-us", 5000, "--rounds", 20],
    "long-tasks": ["--task-count", 200, "--sleep-us", 10_000, "--steps", 100],
}


@contextlib.contextmanager
def create_cluster() -> Iterator[Cluster]:
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="lifeline-slow-nodes-")))
    cluster.program = "shared-state-search"
    try:
        yield cluster
    finally:
        cluster.kill_processes()
        shutil.rmtree(cluster.directory)


def print_events(cluster: Cluster, start_unix_time_ns: int) -> None:
    for index, node in enumerate(cluster.nodes):
        for event in node.read_events():
            if event["event"] in ("slow", "evicted", "fenced"):
                time_s = (event["unix_time_ns"] - start_unix_time_ns) / 1e9
                print(f"  {time_s:6.1f} s, process {index}: {event['event']} {event.get('detail', '')}")


def time_job(workload: list[object], slow_index: int | None) -> float:
    """Return the seconds of a job on CLUSTER_SIZE nodes, and on one more with 1% of a CPU at `slow_index`."""
    with create_cluster() as cluster, contextlib.ExitStack() as stack:
        start_unix_time_ns = time.time_ns()
        for index in range(CLUSTER_SIZE + (slow_index is not None)):
            node = cluster.start_node(*workload)
            node.wait_for_event("joined")
            if index == slow_index:
                stack.enter_context(throttle_process(node))
        assert cluster.wait_for_result(600)["state"] == "finished"
        duration_s = (time.time_ns() - start_unix_time_ns) / 1e9
        print_events(cluster, start_unix_time_ns)
    return duration_s


def measure_cpu(options: argparse.Namespace) -> None:
    workload = CPU_WORKLOADS[options.workload]
    base_s = time_job(workload, None)
    slow_s = time_job(workload, 0 if options.founder else CLUSTER_SIZE)
    print(f"{options.workload}: {base_s:.1f} s, {slow_s:.1f} s with the slow node, {slow_s / base_s:.2f}x")


def measure_task_rate(cluster: Cluster, duration_s: float) -> float:
    def read_task_count() -> tuple[int, float]:
        status = cluster.wait_for_status(lambda status: status["unreported_shard_count"] == 0, "a task count")
        return status["task_count"], status["elapsed_seconds"]

    first_count, first_s = read_task_count()
    time.sleep(duration_s)
    last_count, last_s = read_task_count()
    return (last_count - first_count) / (last_s - first_s)


def measure_link(options: argparse.Namespace) -> None:
    with contextlib.closing(NamespaceNetwork(CLUSTER_SIZE + 1)) as network, create_cluster() as cluster:
        cluster.listen_address = None

        def start_node(host: int) -> Process:
            cluster.command_prefix = network.get_command_prefix(host)
            node = cluster.start_node("--value-size", options.value_size, "--sleep-us", 12_000)
            cluster.command_prefix = network.get_command_prefix(BRIDGE_HOST)
            return node

        cluster.wait_for_progress([start_node(host) for host in range(1, CLUSTER_SIZE + 1)])
        time.sleep(5)
        rate_before = measure_task_rate(cluster, 30)
        network.set_link_rate(CLUSTER_SIZE + 1, options.megabits_per_second)
        joiner = start_node(CLUSTER_SIZE + 1)
        rate_after = measure_task_rate(cluster, options.duration_s)
        print_events(cluster, joiner.start_unix_time_ns)
        print(f"{rate_before:.0f} tasks/s before, {rate_after:.0f} after: {rate_after / rate_before:.1%}")


def measure_add_delay(options: argparse.Namespace) -> None:
    """Tasks count themselves by their Unix second. The last change of a count ends that second's delay."""
    with create_cluster() as cluster:
        arguments = ["--count-tasks", "--sleep-us", 5000]
        nodes = cluster.start_busy_nodes(CLUSTER_SIZE, *arguments)
        command = [str(BIN_DIRECTORY / "lifeline"), "client", "--monitor"]
        command += ["--job-dir", str(cluster.job_directory)]
        counts: dict[str, int] = {}
        max_delay_s = 0.0
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
            assert client.stdin and client.stdout
            for step in range(round(options.duration_s * 10)):
                if step % 60 == 0:
                    nodes.append(cluster.start_node(*arguments))
                elif step % 60 == 30:
                    nodes.pop(0).send_signal(signal.SIGKILL if options.crash else signal.SIGTERM)
                print(json.dumps({"op": "read", "name": "task_counts"}), file=client.stdin, flush=True)
                for second, count in dict(json.loads(client.stdout.readline()).get("value", {})).items():
                    if count != counts.get(second):
                        counts[second] = count
                        max_delay_s = max(max_delay_s, time.time() - int(second))
                time.sleep(0.1)
        print(f"longest delay over {len(counts)} seconds: {max_delay_s - 1:.1f} to {max_delay_s:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    cpu = commands.add_parser("cpu", help="one more node is stopped for 495 ms of every 500")
    cpu.add_argument("workload", choices=CPU_WORKLOADS)
    cpu.add_argument("--founder", action="store_true", help="the slow node is the founder")
    cpu.set_defaults(measure=measure_cpu)
    link = commands.add_parser("link", help="one more node joins behind a slow link; needs root")
    link.add_argument("--megabits-per-second", type=float, default=10)
    link.add_argument("--value-size", type=int, default=10_000)
    link.add_argument("--duration-s", type=float, default=180)
    link.set_defaults(measure=measure_link)
    add = commands.add_parser("add", help="a node joins or leaves every 3 s")
    add.add_argument("--crash", action="store_true", help="nodes crash instead of leaving")
    add.add_argument("--duration-s", type=float, default=90)
    add.set_defaults(measure=measure_add_delay)
    options = parser.parse_args()
    options.measure(options)


if __name__ == "__main__":
    main()
