#!/usr/bin/env python3
"""Replaces nodes as fast as the job admits them, and prints the memory of the nodes that stay."""

from __future__ import annotations

import argparse
import contextlib
import random
import signal
import sys
import tempfile
from pathlib import Path

from recorded_job import POLL_INTERVAL_S, RecordedJob

SEARCH_ARGUMENTS = ["--task-count=2000000000", "--task-sleep-us=100", "--snapshot-interval-s=5"]
LONG_LIVED_NODE_COUNT = 2
BURST_NODE_COUNT = 4
CRASH_PERIOD = 10  # Bursts.
REPORT_COUNT = 20


def replace_nodes(job: RecordedJob, replacement_count: int) -> None:
    generator = random.Random(1)
    burst_count = replacement_count // BURST_NODE_COUNT
    for burst_index in range(1, burst_count + 1):
        for _ in range(BURST_NODE_COUNT):
            job.start_node([])
        job.wait_for_recovery(POLL_INTERVAL_S)
        victims = generator.sample([node for node in job.nodes if not node.is_long_lived], BURST_NODE_COUNT)
        crash_count = int(burst_index % CRASH_PERIOD == 0)
        job.signal_nodes(victims[:crash_count], "crash")
        job.signal_nodes(victims[crash_count:], "leave")
        job.wait_for_recovery(POLL_INTERVAL_S)
        if burst_index % max(1, burst_count // REPORT_COUNT) == 0:
            sizes = [f"{node.read_resident_bytes() / 2**20:.1f}" for node in job.nodes if node.is_long_lived]
            print(f"{burst_index * BURST_NODE_COUNT} replacements: {', '.join(sizes)} MiB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--replacements", type=int, default=10_000)
    parser.add_argument("--nodes", type=int, default=8, choices=range(6, 200), metavar="NODES")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(RecordedJob(Path(directory), options.bin_directory.resolve(), None, 2)) as job,
    ):
        for index in range(options.nodes):
            job.start_node(SEARCH_ARGUMENTS, is_long_lived=index < LONG_LIVED_NODE_COUNT)
        job.wait_for_recovery(POLL_INTERVAL_S)
        replace_nodes(job, options.replacements)


if __name__ == "__main__":
    main()
