#!/usr/bin/env python3
"""Measures the solution file on real processes. Needs `make build-tests`.

Each file is compared with the lines of plain OpenMP, by size, line count and an order-independent checksum.
"""

import argparse
import contextlib
import os
import random
import resource
import signal
import subprocess
import sys
import threading
import time
import zlib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cluster"))

from cluster import Cluster  # noqa: E402
from processes import BIN_DIRECTORY, Process  # noqa: E402
from temporary_cluster import open_temporary_cluster  # noqa: E402

PROGRAM = "structure-search"
SEGMENT_SIZE = 32 << 20


def sum_segment(path: Path, offset: int) -> tuple[int, int]:
    """Return the count and the sum of the squared CRCs of the lines that start in one segment."""
    with path.open("rb") as file:
        if offset > 0:
            file.seek(offset - 1)
            file.readline()
        text = file.read(max(0, offset + SEGMENT_SIZE - file.tell()))
        lines = (text if text.endswith(b"\n") or not text else text + file.readline()).split(b"\n")[:-1]
    return len(lines), sum(checksum * checksum for checksum in map(zlib.crc32, lines))


def take_digest(path: Path) -> tuple[int, int, int]:
    """Return the size, line count and checksum of the file, and remove it."""
    size = path.stat().st_size
    offsets = range(0, size, SEGMENT_SIZE)
    with ProcessPoolExecutor(6) as pool:
        sums = list(pool.map(sum_segment, [path] * len(offsets), offsets))
    path.unlink()
    return size, sum(count for count, _ in sums), sum(checksum for _, checksum in sums)


def time_command(command: list[object], thread_count: int) -> tuple[float, float]:
    """Return the wall and the CPU seconds."""
    start_time, start_usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    environment = {**os.environ, "OMP_NUM_THREADS": str(thread_count)}
    subprocess.run(list(map(str, command)), env=environment, check=True, capture_output=True)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_s = usage.ru_utime + usage.ru_stime - start_usage.ru_utime - start_usage.ru_stime
    return time.monotonic() - start_time, cpu_s


def make_peer_command(path: Path, options: argparse.Namespace) -> list[object]:
    return [BIN_DIRECTORY / "structures-openmp", path, options.lines, options.steps]


def measure_speed(cluster: Cluster, path: Path, options: argparse.Namespace) -> None:
    """Alternate N nodes of one worker with N threads of OpenMP, from process start to exit."""
    for node_count in options.nodes:
        search_command: list[object] = [BIN_DIRECTORY / PROGRAM, "run", "--nodes", node_count, "--workers", 1]
        search_command += ["--solutions", path, options.lines, options.steps]
        for repetition in range(options.repeats):
            digests, texts, wall_times = set(), [], []
            for name, command in [("OpenMP", make_peer_command(path, options)), ("nodes", search_command)]:
                wall_s, cpu_s = time_command(command, node_count)
                texts.append(f"{name} {options.lines / wall_s / 1e6:.2f} M lines/s, {cpu_s:.1f} CPU s")
                wall_times.append(wall_s)
                if repetition == 0:
                    digests.add(take_digest(path))
                path.unlink(missing_ok=True)
            assert len(digests) <= 1, f"the files differ: {digests}"
            print(f"{node_count}: {'; '.join(texts)}; ratio {wall_times[0] / wall_times[1]:.2f}", flush=True)


class DiskMonitor(threading.Thread):
    """Samples the disk space of a directory, in which a file with several names counts once."""

    def __init__(self, directory: Path) -> None:
        super().__init__(daemon=True)
        self.directory = directory
        self.peak_size = 0

    def run(self) -> None:
        while True:
            with contextlib.suppress(FileNotFoundError):  # A file was renamed.
                statuses = [path.stat() for path in self.directory.iterdir()]
                sizes = {status.st_ino: status.st_blocks * 512 for status in statuses}
                self.peak_size = max(self.peak_size, sum(sizes.values()))
            time.sleep(0.02)


def inject_fault(cluster: Cluster, nodes: list[Process], fault: str, generator: random.Random) -> None:
    """Remove the nodes that end from `nodes`."""
    if fault in ("kill all", "interrupt"):
        cluster.signal_nodes(nodes, signal.SIGKILL if fault == "kill all" else signal.SIGINT)
        while nodes:
            nodes.pop().wait_for_exit()
    elif fault == "pause":
        node = generator.choice(nodes)
        cluster.signal_nodes([node], signal.SIGSTOP)
        time.sleep(3)  # It is evicted, and then completes its write as a deposed primary.
        cluster.signal_nodes([node], signal.SIGCONT)
    else:
        node = nodes.pop(generator.choice([0, generator.randrange(len(nodes))]))
        cluster.signal_nodes([node], signal.SIGKILL if fault == "crash" else signal.SIGTERM)


def measure_faults(cluster: Cluster, path: Path, options: argparse.Namespace) -> None:
    """Inject a fault about a second after each recovery, and replace the nodes that it ends."""
    generator = random.Random(options.seed)
    monitor = DiskMonitor(cluster.job_directory / "partial-solutions")
    monitor.start()
    arguments = [options.lines, options.steps, "--solutions", path, "--snapshot-interval-s", 1]
    nodes: list[Process] = []
    fault_counts: Counter[str] = Counter()
    while not cluster.has_ended():
        nodes += cluster.start_nodes(options.nodes[0] - len(nodes), *arguments, worker_count=1)
        while not cluster.has_ended() and not (cluster.get_status() or {}).get("tolerated_crash_count"):
            time.sleep(0.1)
        time.sleep(generator.uniform(0.5, 1.5))
        if not cluster.has_ended():
            fault = generator.choice(["crash", "crash", "leave", "leave", "pause", "kill all", "interrupt"])
            inject_fault(cluster, nodes, fault, generator)
            fault_counts[fault] += 1
    for node in nodes:
        node.assert_exit_code(0)
    document, peak_size = cluster.read_result(), monitor.peak_size
    assert document["state"] == "finished", document
    digest = take_digest(path)
    time_command(make_peer_command(path, options), options.nodes[0])
    assert digest == take_digest(path), "the file differs from that of OpenMP"
    print(f"{digest[1]} lines in {digest[0]} bytes are exact after {dict(fault_counts)}")
    run_count = document["statistics"]["run_count"]
    print(f"{run_count} runs; the peak disk space was {peak_size / digest[0]:.3f} times the file")


def main() -> None:
    cases = {"speed": measure_speed, "faults": measure_faults}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--lines", type=int, default=10**8, help="Of about 50 bytes each")
    parser.add_argument("--steps", type=int, default=200, help="The work for each line, of about 2 ns each")
    parser.add_argument("--nodes", type=int, nargs="+", default=[4])
    parser.add_argument("--repeats", type=int, default=3, help="For `speed`; the first files are compared")
    parser.add_argument("--seed", type=int, default=1, help="For `faults`")
    options = parser.parse_args()
    with open_temporary_cluster("lifeline-solutions-") as cluster:
        cluster.program = PROGRAM
        (cluster.directory / "output").mkdir()
        cases[options.case](cluster, cluster.directory / "output" / "structures.jsonl", options)


if __name__ == "__main__":
    main()
