#!/usr/bin/env python3
"""Print how long new nodes wait for work while the pending tasks take much memory.

Three nodes start together, and two more start `--delay-s` later. Arguments after `--` are the problem of
value-search.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

INITIAL_NODE_COUNT = 3
LATE_NODE_COUNT = 2
TIMEOUT_S = 30.0


def read_latency_s(event_log_path: Path) -> float | None:
    """Return the time from the start of a node until all of its workers are busy, or None until then."""
    lines = event_log_path.read_text().split("\n")[:-1] if event_log_path.exists() else []
    times_ns = {event["event"]: int(event["unix_time_ns"]) for event in map(json.loads, lines)}
    return (
        (times_ns["all_workers_busy"] - times_ns["started"]) / 1e9 if "all_workers_busy" in times_ns else None
    )


def measure_latencies(
    program: Path, problem: list[str], delay_s: float, directory: Path
) -> list[float | None]:
    paths = [directory / f"events-{index}" for index in range(INITIAL_NODE_COUNT + LATE_NODE_COUNT)]
    options = ["--job-dir", str(directory / "job"), "--listen", "127.0.0.1:0", "--workers", "2", "--quiet"]
    nodes = []
    try:
        for index, path in enumerate(paths):
            time.sleep(delay_s if index == INITIAL_NODE_COUNT else 0)
            nodes.append(
                subprocess.Popen([str(program), "node", *options, "--event-log", str(path), *problem])
            )
        deadline = time.monotonic() + TIMEOUT_S
        while None in map(read_latency_s, paths) and time.monotonic() < deadline:
            time.sleep(0.05)
        return [read_latency_s(path) for path in paths]
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/release/bin/value-search"))
    parser.add_argument("--delay-s", type=float, default=3)
    parser.add_argument("problem", nargs="+")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        latencies = measure_latencies(
            arguments.program, arguments.problem, arguments.delay_s, Path(directory)
        )
    texts = ["never" if latency_s is None else f"{latency_s:.2f}" for latency_s in latencies]
    print("initial nodes:", *texts[:INITIAL_NODE_COUNT], " late nodes:", *texts[INITIAL_NODE_COUNT:])


if __name__ == "__main__":
    main()
