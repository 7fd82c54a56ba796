#!/usr/bin/env python3
"""Time closure-benchmark, and print its speed, its memory and the longest pause of a network thread."""

import argparse
import json
import resource
import subprocess
import tempfile
from pathlib import Path

REPLICA_COUNT = 3


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_run(
    program: Path, node_count: int, worker_count: int, state_count: int, options: list[str]
) -> str:
    with tempfile.TemporaryDirectory() as directory:
        event_log = Path(directory) / "events.jsonl"
        layout = [f"--nodes={node_count}", f"--workers={worker_count}", f"--event-log={event_log}"]
        command = [str(program), "run", str(state_count), *layout, "--json", *options]
        start_cpu_seconds = get_child_cpu_seconds()
        document = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
        cpu_seconds = get_child_cpu_seconds() - start_cpu_seconds
        events = [json.loads(line) for line in event_log.read_text().splitlines()]
    expected = {"state_count": state_count, "checksum": state_count * (state_count - 1) // 2 % 2**64}
    if document["result"] != expected:
        raise SystemExit(f"expected the result {expected}, got {document['result']}")
    nodes = [event["statistics"] for event in events if event["event"] == "finished"]
    peak_bytes = [node["peak_resident_bytes"] for node in nodes]
    seconds = document["statistics"]["elapsed_seconds"]
    return (
        f"{node_count} x {worker_count} {state_count} {' '.join(options)}: {seconds:.2f} s; M keys per "
        f"second and worker {state_count / seconds / (node_count * worker_count) / 1e6:.2f}, "
        f"per CPU-second {state_count / cpu_seconds / 1e6:.2f}; peak bytes per key and replica "
        f"{sum(peak_bytes) / state_count / min(node_count, REPLICA_COUNT):.1f}, "
        f"largest node {max(peak_bytes) * len(nodes) / sum(peak_bytes):.2f} x the mean; "
        f"longest pause {max(node['longest_network_pause_seconds'] for node in nodes) * 1000:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to closure-benchmark.")
    parser.add_argument("--program", type=Path, default=Path("build/release/bin/closure-benchmark"))
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--states", type=int, default=10**8)
    arguments, options = parser.parse_known_args()
    print(measure_run(arguments.program, arguments.nodes, arguments.workers, arguments.states, options))


if __name__ == "__main__":
    main()
