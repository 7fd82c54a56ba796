"""Starts the measured programs and checks their answers."""

import json
import os
import shlex
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryFile
from typing import Any

from .comparison import RunError

CORE_COUNT = 16
LAYOUTS = ["1x16", "4x4", "16x1"]  # Nodes x workers.


def get_subcommand(layout: str) -> list[str]:
    if layout == "sequential":
        return ["sequential", "--json"]
    node_count, worker_count = layout.split("x")
    return ["run", "--json", "--nodes", node_count, "--workers", worker_count]


@dataclass
class Execution:
    """The fields are valid once the process has exited."""

    output: str = ""
    seconds: float = 0  # From the start of the process to its exit.
    exit_unix_time: float = 0
    cpu_seconds: float = 0
    peak_mebibytes: float = 0  # Of the largest process.

    def get_result(self) -> Any:
        return json.loads(self.output)["result"]

    def get_statistics(self) -> Any:
        return json.loads(self.output)["statistics"]

    def check_result(self, expected: object) -> None:
        """If `expected` is a dictionary, the result may have further fields."""
        result = self.get_result()
        if isinstance(expected, dict):
            result = {name: result.get(name) for name in expected}
        if result != expected:
            raise RunError(f"expected the result {expected}, got {result}")


def kill_process_group(pid: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(pid, signal.SIGKILL)


@dataclass
class Programs:
    bin_directory: Path
    timeout_s: float

    def get_path(self, name: str) -> Path:
        return self.bin_directory / name

    @contextmanager
    def start_command(self, command: Sequence[object]) -> Iterator[Execution]:
        """Waits for the process at the end of the block. Raises RunError unless it exits with code 0."""
        words = list(map(str, command))
        execution = Execution()
        with TemporaryFile("w+") as output, TemporaryFile("w+") as errors:
            start_time = time.monotonic()
            try:
                process = subprocess.Popen(
                    words, stdin=subprocess.DEVNULL, stdout=output, stderr=errors, start_new_session=True
                )
            except OSError as error:
                raise RunError(error) from error
            timer = threading.Timer(self.timeout_s, kill_process_group, [process.pid])
            timer.start()
            try:
                yield execution
                _, wait_status, usage = os.wait4(process.pid, 0)
                execution.seconds = time.monotonic() - start_time
                execution.exit_unix_time = time.time()
                process.returncode = os.waitstatus_to_exitcode(wait_status)
            finally:
                timer.cancel()
                kill_process_group(process.pid)
                process.wait()
            output.seek(0)
            errors.seek(0)
            if process.returncode != 0:
                outcome = f"exit code {process.returncode} after {execution.seconds:.1f} s"
                raise RunError(f"{shlex.join(words)}: {outcome}: {errors.read()[-300:]}")
            execution.output = output.read()
        execution.cpu_seconds = usage.ru_utime + usage.ru_stime
        execution.peak_mebibytes = usage.ru_maxrss / 1024

    def run_command(self, command: Sequence[object]) -> Execution:
        with self.start_command(command) as execution:
            return execution

    def run_checked(self, command: Sequence[object], expected: object) -> Execution:
        """Runs a program that prints a result document."""
        execution = self.run_command(command)
        execution.check_result(expected)
        return execution

    def run_peer(self, command: Sequence[object], expected: int) -> Execution:
        """Runs an external peer, whose last word of output is its answer."""
        execution = self.run_command(command)
        if execution.output.split()[-1:] != [str(expected)]:
            raise RunError(f"expected output that ends with {expected}, got {execution.output[-60:]!r}")
        return execution

    def get_search_command(self, name: str, layout: str, *arguments: object) -> list[object]:
        return [self.get_path(name), *get_subcommand(layout), *arguments]
