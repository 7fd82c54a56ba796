#!/usr/bin/env python3
"""Runs a search and external clients on this machine under seeded random faults, and records everything.

check_run.py checks the record. Partitions need root; without it the other faults still occur.
"""

from __future__ import annotations

import argparse
import contextlib
import math
import random
import signal
import sys
import time
from pathlib import Path

from namespace_network import NamespaceNetwork, is_network_supported, list_links
from recorded_job import TOLERATED_CRASH_COUNT, JobEnded, Node, RecordedJob

TASK_SLEEP_US = 1000
EXPECTED_TASKS_PER_WORKER_SECOND = 700
MAX_RESIZE_COUNT = 3
MIN_NODE_COUNT = 6  # Keeps five voters, of which two may fail.
LONG_LIVED_NODE_COUNT = 2
EXIT_TIMEOUT_S = 20.0
# Below the lease, around it, and long enough that the node must be fenced.
FAULT_DURATION_RANGES_S = [(0.1, 1.5), (1.5, 3.0), (4.5, 6.0), (4.5, 6.0)]
PARTITIONS = ["isolation", "inbound_loss", "outbound_loss", "broken_link"]
DEFAULT_FAULTS = ["crash", "crash", "pause", "pause", "none", *PARTITIONS]


class FaultDriver:
    """Each step is a join or a leave, and during it a fault of one or two nodes."""

    def __init__(self, job: RecordedJob, options: argparse.Namespace) -> None:
        self.job = job
        self.node_count: int = options.nodes
        self.mean_gap_s: float = options.mean_gap_s
        self.faults = [fault for fault in options.faults if job.network or fault not in PARTITIONS]
        self.generator = random.Random(options.random_seed)
        self.outage_interval_s: float = options.outage_interval_s
        self.next_outage_time = time.monotonic() + self.outage_interval_s

    def run_steps(self, deadline: float) -> None:
        while time.monotonic() < deadline:
            for fault in self.generator.sample(self.faults, len(self.faults)):
                self.job.wait_for_recovery()
                if time.monotonic() >= self.next_outage_time:
                    self.replace_all_nodes()
                self.resize_job()
                self.job.observe_nodes(self.generator.choice([0, 0.02, 0.1, 2.0]))
                self.inject_fault(fault)
                while len(self.list_staying_nodes()) < MIN_NODE_COUNT:
                    self.job.start_node([])
                self.job.observe_nodes(self.generator.uniform(0, 2 * self.mean_gap_s))
        raise TimeoutError("the job has not ended after three times --duration-s")

    def start_nodes(self, arguments: list[str]) -> None:
        for index in range(self.node_count):
            self.job.start_node(arguments, is_long_lived=index >= self.node_count - LONG_LIVED_NODE_COUNT)
        self.job.wait_for_recovery()

    def replace_all_nodes(self) -> None:
        self.job.append_record("outages.jsonl")
        self.job.signal_nodes(self.job.nodes, "crash")
        self.job.wait_for_exits(EXIT_TIMEOUT_S)
        self.start_nodes([])
        self.next_outage_time = time.monotonic() + self.outage_interval_s

    def list_staying_nodes(self) -> list[Node]:
        return [node for node in self.job.nodes if node.is_staying]

    def resize_job(self) -> None:
        nodes = self.list_staying_nodes()
        offset = self.generator.randint(-MAX_RESIZE_COUNT, MAX_RESIZE_COUNT)
        target_count = max(MIN_NODE_COUNT, self.node_count + offset)
        for _ in range(target_count - len(nodes)):
            self.job.start_node([])
        candidates = [node for node in nodes if not node.is_long_lived]
        self.job.signal_nodes(self.generator.sample(candidates, max(0, len(nodes) - target_count)), "leave")

    def inject_fault(self, fault: str) -> None:
        candidates = [node for node in self.job.nodes if fault != "crash" or not node.is_long_lived]
        victim_count = 2 if fault == "broken_link" else self.generator.randint(1, TOLERATED_CRASH_COUNT)
        victims = self.generator.sample(candidates, victim_count)
        duration_s = self.generator.uniform(*self.generator.choice(FAULT_DURATION_RANGES_S))
        if fault == "crash":
            self.job.signal_nodes(victims, "crash")
        elif fault == "pause":
            self.job.signal_nodes(victims, "pause")
            try:
                self.job.observe_nodes(duration_s)
            finally:
                self.job.signal_nodes(victims, "resume")
        elif fault in PARTITIONS:
            self.partition_network(fault, victims, duration_s)

    def partition_network(self, kind: str, victims: list[Node], duration_s: float) -> None:
        network = self.job.network
        assert network
        hosts = [node.host for node in victims]
        other_hosts = [host for host in network.hosts if host not in hosts]
        links = {
            "isolation": list_links(hosts, other_hosts),
            "inbound_loss": list_links(other_hosts, hosts, is_one_way=True),
            "outbound_loss": list_links(hosts, other_hosts, is_one_way=True),
            "broken_link": list_links(hosts[:1], hosts[1:]),
        }
        start_unix_time_ns = time.time_ns()
        network.set_broken_links(links[kind])
        try:
            self.job.observe_nodes(duration_s)
        finally:
            network.set_broken_links([])
            self.job.append_record(
                "partitions.jsonl",
                start_unix_time_ns=start_unix_time_ns,
                kind=kind,
                pids=[node.process.pid for node in victims],
            )


def record_run(job: RecordedJob, options: argparse.Namespace) -> None:
    task_count = int(options.duration_s * options.nodes * options.workers * EXPECTED_TASKS_PER_WORKER_SECOND)
    arguments = [f"--task-count={task_count}", f"--task-sleep-us={TASK_SLEEP_US}", "--snapshot-interval-s=5"]
    arguments.append(f"--map-size={options.map_size}")
    driver = FaultDriver(job, options)
    with contextlib.suppress(JobEnded):
        driver.start_nodes(arguments)
        for index in range(options.clients):
            job.start_client(options.random_seed * options.clients + index)
        driver.run_steps(time.monotonic() + 3 * options.duration_s)
    job.wait_for_exits(EXIT_TIMEOUT_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist; it is also the job directory")
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--duration-s", type=float, default=60, help="approximate; it sets the task count")
    parser.add_argument("--random-seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=8, choices=range(MIN_NODE_COUNT, 200), metavar="NODES")
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--clients", type=int, default=3)
    parser.add_argument("--mean-gap-s", type=float, default=1, help="between a fault's end and the next step")
    parser.add_argument("--faults", nargs="+", choices=sorted(set(DEFAULT_FAULTS)), default=DEFAULT_FAULTS)
    parser.add_argument("--outage-interval-s", type=float, default=math.inf, help="kills all nodes")
    parser.add_argument("--map-size", type=int, default=0, help="entries of the map in the result")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with contextlib.ExitStack() as stack:
        network = None
        if is_network_supported():
            host_count = options.nodes + MAX_RESIZE_COUNT + TOLERATED_CRASH_COUNT
            network = stack.enter_context(contextlib.closing(NamespaceNetwork(host_count)))
        else:
            print("no partitions: network namespaces need root, iproute2 and nftables", file=sys.stderr)
        directories = options.output_directory.resolve(), options.bin_directory.resolve()
        job = stack.enter_context(contextlib.closing(RecordedJob(*directories, network, options.workers)))
        record_run(job, options)


if __name__ == "__main__":
    main()
