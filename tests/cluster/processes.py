"""Child processes of a test: start, signals, output, event log and exit."""

import contextlib
import json
import math
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("LIFELINE_BIN_DIR", REPOSITORY_DIRECTORY / "build/release/bin")).resolve()
CMAKE_CACHE_PATH = BIN_DIRECTORY.parent / "CMakeCache.txt"
HAS_SANITIZER = CMAKE_CACHE_PATH.exists() and "SANITIZERS:STRING=\n" not in CMAKE_CACHE_PATH.read_text()
DEFAULT_TIMEOUT_S = 180.0 if HAS_SANITIZER else 60.0
POLL_INTERVAL_S = 0.02
CPU_WEIGHT_RATIO_PER_NICE_LEVEL = 1.25

Document = dict[str, Any]
Value = TypeVar("Value")


def wait_until(
    condition: Callable[[], Value | None], description: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> Value:
    """Poll `condition` and return its first truthy value. Raise AssertionError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while True:
        is_last_attempt = time.monotonic() >= deadline
        if value := condition():
            return value
        assert not is_last_attempt, f"timeout after {timeout_s} s while waiting for {description}"
        time.sleep(POLL_INTERVAL_S)


def poll_condition(condition: Callable[[], Value], timeout_s: float) -> Value:
    """Return the first truthy value of `condition`, or its last value after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_S)
    return value


def get_single_cpu_prefix() -> list[str]:
    """Return a command prefix that confines the load of a test to one CPU, which differs between workers."""
    cpus = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return ["taskset", "--cpu-list", str(cpus[worker_index % len(cpus)])]


def read_events(event_log_path: Path) -> list[Document]:
    """Return the complete lines of an event log, which may not exist yet."""
    if not event_log_path.exists():
        return []
    return [json.loads(line) for line in event_log_path.read_text().split("\n")[:-1]]


class Process:
    """A program in its own session. Its output goes to files whose paths start with `log_prefix`."""

    def __init__(self, command: Sequence[object], log_prefix: Path) -> None:
        self.name = log_prefix.name
        self.command = [str(argument) for argument in command]
        self.stdout_path = log_prefix.with_suffix(".stdout")
        self.stderr_path = log_prefix.with_suffix(".stderr")
        self.event_log_path = log_prefix.with_suffix(".events")
        self.start_unix_time_ns = time.time_ns()
        with self.stdout_path.open("w") as stdout, self.stderr_path.open("w") as stderr:
            self._popen = subprocess.Popen(
                self.command,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                cwd=log_prefix.parent,
                start_new_session=True,
            )
        self.pid = self._popen.pid

    def __repr__(self) -> str:
        return f"{self.name} (pid {self.pid})"

    def get_launcher_option(self, name: str) -> str | None:
        """Return None unless the process is `APP run` and has the option `name`."""
        has_option = "run" in self.command and name in self.command[:-1]
        return self.command[self.command.index(name) + 1] if has_option else None

    def set_session_cpu_weight(self, session_count: float) -> None:
        """Give the session the CPU weight of `session_count` sessions. Needs autogroups and CAP_SYS_NICE."""
        nice_value = max(-20, -round(math.log(session_count, CPU_WEIGHT_RATIO_PER_NICE_LEVEL)))

        def write_nice_value() -> int | None:
            # Without CAP_SYS_ADMIN, Linux accepts one write per 100 ms from all processes together.
            with contextlib.suppress(BlockingIOError):
                return Path(f"/proc/{self.pid}/autogroup").write_text(str(nice_value))
            return None

        with contextlib.suppress(OSError):
            wait_until(write_nice_value, f"a write to the autogroup of {self}")

    def get_exit_code(self) -> int | None:
        """Return None while the process runs, and the negated signal number if a signal ended it."""
        return self._popen.poll()

    def is_running(self) -> bool:
        return self.get_exit_code() is None

    def send_signal(self, signal_number: int) -> None:
        """Do nothing if the process has exited."""
        self._popen.send_signal(signal_number)

    def wait_for_exit(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> int:
        wait_until(lambda: not self.is_running(), f"the exit of {self}", timeout_s)
        return self._popen.returncode

    def assert_exit_code(self, expected_exit_code: int, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        exit_code = self.wait_for_exit(timeout_s)
        assert exit_code == expected_exit_code, f"{self} exited with {exit_code}: {self.read_stderr()}"

    def read_stdout(self) -> str:
        return self.stdout_path.read_text(errors="replace")

    def read_stderr(self) -> str:
        return self.stderr_path.read_text(errors="replace")

    def read_peak_memory_mib(self) -> float:
        with open(f"/proc/{self.pid}/status") as lines:
            return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) / 1024

    def read_events(self, event_name: str | None = None) -> list[Document]:
        return [event for event in read_events(self.event_log_path) if event_name in (None, event["event"])]

    def wait_for_event(
        self, event_name: str, occurrence_count: int = 1, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> Document:
        """Return occurrence number `occurrence_count` of the event. Fail if the process exits first."""

        def find_event() -> Document | None:
            was_running = self.is_running()
            events = self.read_events(event_name)
            if len(events) >= occurrence_count:
                return events[occurrence_count - 1]
            assert was_running, f"{self} exited before event {event_name!r}: {self.read_stderr()}"
            return None

        return wait_until(find_event, f"event {event_name!r} of {self}", timeout_s)

    def get_node_id(self) -> int:
        """Return the id of the latest join."""
        self.wait_for_event("joined")
        return int(self.read_events("joined")[-1]["node_id"])

    def get_address(self) -> str:
        """Return the advertised HOST:PORT."""
        return str(self.wait_for_event("listening")["detail"])

    def list_session_pids(self) -> list[int]:
        """Return the pids of this process and its descendants that have not exited."""
        if not self.is_running() and Path(f"/proc/{self.pid}").exists():
            return []  # The kernel reuses a pid only after its session has become empty.
        pids = []
        for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                if os.getsid(pid) == self.pid and "(zombie)" not in Path(f"/proc/{pid}/status").read_text():
                    pids.append(pid)
        return pids

    def kill_session(self) -> None:
        for pid in self.list_session_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self._popen.wait()


@contextlib.contextmanager
def throttle_process(process: Process, running_s: float = 0.005, stopped_s: float = 0.495) -> Iterator[None]:
    """Stop and continue `process` in turn. The defaults leave it 1% of the time."""
    is_done = threading.Event()

    def alternate_signals() -> None:
        while not is_done.is_set():
            process.send_signal(signal.SIGSTOP)
            is_done.wait(stopped_s)
            process.send_signal(signal.SIGCONT)
            is_done.wait(running_s)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()
