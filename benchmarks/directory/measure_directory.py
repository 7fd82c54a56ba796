#!/usr/bin/env python3
"""Measures the costs of the job directory (journal/measurements.md). Needs the test programs, and strace."""

import argparse
import contextlib
import json
import os
import random
import re
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

DEFAULT_BIN_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"
SLEEPING_PROBLEM = ["1000000000", "--sleep-us", "20000"]


class Job:
    """Node processes on one job directory."""

    def __init__(self, bin_directory: Path, directory: Path) -> None:
        self.program = bin_directory / "lifeline-leaf-search"
        self.tool = bin_directory / "lifeline"
        self.directory = directory
        self.job_directory = directory / "job"
        self.nodes: list[subprocess.Popen[bytes]] = []

    def start_node(self, *arguments: str, prefix: tuple[str, ...] = ()) -> subprocess.Popen[bytes]:
        options = ["--job-dir", str(self.job_directory), "--workers", "2", "--listen", "127.0.0.1:0"]
        log_option = ["--event-log", str(self.directory / f"{len(self.nodes)}.events")]
        command = [*prefix, str(self.program), "node", *options, *log_option, *arguments]
        self.nodes.append(
            subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True
            )
        )
        return self.nodes[-1]

    def read_event_times(self, node_index: int, event_name: str) -> list[float]:
        path = self.directory / f"{node_index}.events"
        events = map(json.loads, path.read_text().split("\n")[:-1] if path.exists() else [])
        return [event["unix_time_ns"] / 1e9 for event in events if event["event"] == event_name]

    def kill_nodes(self) -> None:
        for node in self.nodes:
            if node.poll() is None:
                os.killpg(node.pid, signal.SIGKILL)
                node.wait()


@contextlib.contextmanager
def create_job(bin_directory: Path) -> Iterator[Job]:
    with tempfile.TemporaryDirectory(prefix="lifeline-benchmark-") as directory:
        job = Job(bin_directory, Path(directory))
        try:
            yield job
        finally:
            job.kill_nodes()


def measure_founder_loss(job: Job, delay_s: float, node_count: int = 12) -> float:
    """Stop the founder `delay_s` after it has claimed the run, and return the time until all others work."""
    founder = job.start_node(*SLEEPING_PROBLEM)
    while not (job.job_directory / "run-1").exists():
        pass
    claim_time = time.monotonic()
    loss_time = 0.0
    while not loss_time or len(job.nodes) < node_count:
        if not loss_time and time.monotonic() - claim_time >= delay_s:
            founder.send_signal(signal.SIGSTOP)
            loss_time = time.time()
        elif len(job.nodes) < node_count:
            job.start_node(*SLEEPING_PROBLEM)
    command = [str(job.tool), "status", "--json", "--timeout-s", "0.3", "--job-dir", str(job.job_directory)]
    while time.time() - loss_time < 90:
        status = json.loads(subprocess.run(command, capture_output=True).stdout or "{}")
        busy_counts = [node["busy_worker_count"] for node in status.get("nodes", [])]
        if busy_counts == [2] * (node_count - 1):
            break
        time.sleep(0.05)
    return time.time() - loss_time


def report_founder_loss(options: argparse.Namespace) -> None:
    durations = []
    for index in range(options.count):
        delay_s = 0.0001 * 2000 ** (index / max(options.count - 1, 1))  # From 0.1 ms to 0.2 s.
        with create_job(options.bin_directory) as job:
            durations.append(measure_founder_loss(job, delay_s))
            run_count = len(list(job.job_directory.glob("run-*")))
        print(f"lost after {1000 * delay_s:7.2f} ms: {durations[-1]:5.2f} s, {run_count} runs", flush=True)
    print(f"median {statistics.median(durations):.2f} s, maximum {max(durations):.2f} s")


def count_path_calls(job: Job, label: str, *arguments: str, refreshes_contacts: bool = False) -> None:
    """Print a new node's calls per second that name a path of the job directory, in three periods."""
    trace_path = job.directory / "trace"
    start_time = time.time()
    job.start_node(*arguments, prefix=("strace", "-f", "-ttt", "-e", "trace=%file", "-o", str(trace_path)))
    while time.time() - start_time < 28:
        if refreshes_contacts:  # As a founder does that loads a snapshot.
            contacts = {"addresses": [], "lease_ms": 0, "refresh_unix_time_ns": time.time_ns()}
            (job.job_directory / "run-2/contacts.json").write_text(json.dumps(contacts))
        time.sleep(1)
    lines = [line for line in trace_path.read_text().splitlines() if str(job.job_directory) in line]
    times = [float(match[1]) - start_time for line in lines if (match := re.match(r"\d+ +([\d.]+) ", line))]
    rates = [
        f"{sum(begin <= call_time < end for call_time in times) / (end - begin):6.1f} from {begin} to {end} s"
        for begin, end in [(0, 2), (2, 16), (16, 28)]
    ]
    print(f"{label:36}", ", ".join(rates), flush=True)


def report_path_calls(options: argparse.Namespace) -> None:
    with create_job(options.bin_directory) as job:
        count_path_calls(job, "waiting for a job")
    with create_job(options.bin_directory) as job:
        job.start_node(*SLEEPING_PROBLEM)
        time.sleep(1)
        job.kill_nodes()
        (job.job_directory / "run-2").mkdir()
        count_path_calls(job, "waiting for a founder", *SLEEPING_PROBLEM, refreshes_contacts=True)
    for is_silent in (True, False):
        with create_job(options.bin_directory) as job:
            members = [job.start_node(*SLEEPING_PROBLEM) for _ in range(3)]
            time.sleep(2)
            for member in members if is_silent else []:
                member.send_signal(signal.SIGSTOP)
            count_path_calls(job, "waiting for a silent run" if is_silent else "member", *SLEEPING_PROBLEM)


def measure_disk_space(directory: Path) -> int:
    sizes = {}
    for path in directory.glob("*"):
        with contextlib.suppress(FileNotFoundError):
            status = path.stat()
            sizes[status.st_ino] = status.st_blocks * 512
    return sum(sizes.values())


def report_disk_space(options: argparse.Namespace) -> None:
    """Write solutions at the full rate, through suspensions, kills and pauses that outlast the next run."""
    generator = random.Random(1)
    with create_job(options.bin_directory) as job:
        output_directory = job.directory / "output"
        output_directory.mkdir()
        path = output_directory / "leaves.jsonl"
        part_directory = job.job_directory / "partial-solutions"
        arguments = [str(options.line_count), "--solutions", str(path), "--recovery-timeout-s", "1"]
        peak_size = resume_count = 0
        while not (job.job_directory / "result.json").exists():
            first_index = len(job.nodes)
            nodes = [job.start_node(*arguments, "--snapshot-interval-s", "0.5") for _ in range(3)]
            stop_size = measure_disk_space(part_directory) + options.line_count * 2
            while any(node.poll() is None for node in nodes):
                peak_size = max(peak_size, size := measure_disk_space(part_directory))
                has_snapshot = any(
                    job.read_event_times(first_index + index, "snapshot_saved") for index in range(3)
                )
                if size >= stop_size and has_snapshot and resume_count < options.count:
                    signal_number = generator.choice([signal.SIGINT, signal.SIGKILL, signal.SIGSTOP])
                    for node in nodes:
                        node.send_signal(signal_number)
                    for node in nodes if signal_number != signal.SIGSTOP else []:
                        node.wait()
                    resume_count += 1
                    print(f"{signal_number.name} at {size} bytes; {sorted(os.listdir(part_directory))}")
                    break
                time.sleep(0.002)
        for node in job.nodes:  # The paused runs write late.
            node.send_signal(signal.SIGCONT)
            node.wait()
        reference = [
            str(job.program),
            "sequential",
            "--json",
            str(options.line_count),
            "--solutions",
            str(path),
        ]
        verification = subprocess.run(
            [str(job.program), "run", "--json", "--job-dir", str(job.job_directory)], capture_output=True
        )
        size = path.stat().st_size
        path.unlink()
        expected = json.loads(subprocess.run(reference, capture_output=True, check=True).stdout).get(
            "solutions"
        )
        is_exact = (
            verification.returncode == 0 and json.loads(verification.stdout).get("solutions") == expected
        )
        print(
            f"{resume_count} resumes, {size} bytes, peak {peak_size / size:.3f} times that, exact: {is_exact}"
        )


def main() -> None:
    reports = {
        "founder-loss": report_founder_loss,
        "path-calls": report_path_calls,
        "disk-space": report_disk_space,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=reports)
    parser.add_argument("--bin-directory", type=Path, default=DEFAULT_BIN_DIRECTORY)
    parser.add_argument("--count", type=int, default=20, help="losses of the founder, or the most resumes")
    parser.add_argument("--line-count", type=int, default=10**8)
    options = parser.parse_args()
    reports[options.measurement](options)


if __name__ == "__main__":
    main()
