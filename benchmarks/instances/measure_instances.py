"""Run instances of `timed-tree` in one job. Print its busy time, and the delays from the last task of an
instance to its line in instances.jsonl.

usage: measure_instances.py PROGRAM COUNT SECONDS ARGUMENT...    (further arguments of `PROGRAM run`)

The work of the COUNT instances has a Pareto distribution with the shape 1, and is SECONDS in all.
"""

import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

LEAVES_PER_SECOND = 10_000


def draw_leaf_counts(instance_count: int, total_s: float) -> list[int]:
    weights = [random.paretovariate(1) for _ in range(instance_count)]
    scale = total_s * LEAVES_PER_SECOND / sum(weights)
    return [round(weight * scale) for weight in weights]


def record_lines(command: list[str], path: Path) -> list[tuple[float, str]]:
    """Return each line of the file with the time at which it has appeared."""
    lines: list[tuple[float, str]] = []
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
        has_exited = False
        while not has_exited:
            time.sleep(0.02)
            has_exited = launcher.poll() is not None
            read_time, text = time.time(), path.read_text() if path.exists() else ""
            known_count = len(lines)
            lines += [(read_time, line) for line in text.split("\n")[known_count:-1]]
    return lines


def measure_job(program: str, leaf_counts: list[int], arguments: list[str], directory: Path) -> None:
    instances_path, job_directory = directory / "instances.txt", directory / "job"
    instances_path.write_text("".join(f"{count}\n" for count in leaf_counts))
    command = [program, "run", f"--job-dir={job_directory}", f"--instances={instances_path}", *arguments]
    start_time = time.monotonic()
    timed_lines = record_lines(command, job_directory / "instances.jsonl")
    elapsed_s = time.monotonic() - start_time
    results = [(read_time, json.loads(line)) for read_time, line in timed_lines]
    stored_counts = sorted((line["index"], line["result"]["leaf_count"]) for _, line in results)
    assert stored_counts == list(enumerate(leaf_counts))
    delays = [read_time - line["result"]["last_task_unix_time_ns"] / 1e9 for read_time, line in results]
    work = json.loads((job_directory / "result.json").read_text())["statistics"]
    print(
        f"{elapsed_s:.2f} s; busy {work['busy_worker_seconds'] / work['granted_worker_seconds']:.1%}; "
        f"largest instance {max(leaf_counts) / max(sum(leaf_counts), 1):.0%}; "
        f"delay: median {statistics.median(delays):.2f} s, maximum {max(delays):.2f} s"
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        counts = draw_leaf_counts(int(sys.argv[2]), float(sys.argv[3]))
        measure_job(sys.argv[1], counts, sys.argv[4:], Path(temporary_directory))
