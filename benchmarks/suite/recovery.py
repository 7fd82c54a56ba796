"""The section recovery: crash latency, repeated work and the CPU time of idle nodes.

The job is a chain of tasks, so one worker is busy and recovered tasks never wait behind other tasks. Each
task appends a line to a trace file when it starts.
"""

import json
import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from .comparison import Comparison, Figures, RunError, Variant
from .interfaces import make_synthetic_input
from .programs import Programs

TASK_SECONDS = 0.002
CRASH_COUNT = 3
IDLE_SECONDS = 3
TRACE_TIMEOUT_SECONDS = 30


class TaskStart(NamedTuple):
    task_index: int
    pid: int
    time_ns: int


def wait_for_task(directory: Path, predicate: Callable[[TaskStart], bool]) -> list[TaskStart]:
    """Returns the trace once its last entry satisfies `predicate`."""
    deadline = time.monotonic() + TRACE_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        lines = (directory / "trace").read_text().split("\n")[:-1]
        trace = [TaskStart(*map(int, line.split())) for line in lines]
        if trace and predicate(trace[-1]):
            return trace
        time.sleep(0.05)
    raise RunError(f"no expected task started within {TRACE_TIMEOUT_SECONDS} s")


@contextmanager
def start_chain(programs: Programs, layout: str, seconds: float) -> Iterator[Path]:
    """Yields the job directory, and checks the result at the end of the block."""
    problem = make_synthetic_input(
        round(seconds / TASK_SECONDS), round(TASK_SECONDS * 1e9), "--child-count 1"
    )
    with TemporaryDirectory() as directory:
        trace_path = Path(directory) / "trace"
        trace_path.touch()
        command = programs.get_search_command("synthetic-search", layout, "--pin", "--job-dir", directory)
        command += ["--trace-file", trace_path, *problem.arguments.split()]
        with programs.start_command(command) as execution:
            yield Path(directory)
        execution.check_result(problem.expected)


def crash_busy_node(directory: Path, crash_signal: signal.Signals) -> tuple[float, float]:
    """Returns the seconds until its tasks ran elsewhere, and the seconds of work that were repeated."""
    time.sleep(random.uniform(1, 1.8))
    pid = wait_for_task(directory, lambda _: True)[-1].pid
    crash_time_ns = time.monotonic_ns()
    os.kill(pid, crash_signal)
    trace = wait_for_task(directory, lambda task: task.pid != pid)
    if crash_signal != signal.SIGKILL:
        os.kill(pid, signal.SIGKILL)
    last_position = max(position for position, task in enumerate(trace) if task.pid == pid)
    last_task, resumed_task = trace[last_position], trace[last_position + 1]
    repeated_count = last_task.task_index + 1 - resumed_task.task_index
    return (resumed_task.time_ns - crash_time_ns) / 1e9, repeated_count * TASK_SECONDS


def measure_crashes(programs: Programs, crash_signal: signal.Signals) -> Figures:
    with start_chain(programs, "8x2", 2 * CRASH_COUNT) as directory:
        delays, repeats = zip(*[crash_busy_node(directory, crash_signal) for _ in range(CRASH_COUNT)])
    return {"crash to running elsewhere, max ms": max(delays) * 1e3, "repeated, max ms": max(repeats) * 1e3}


def read_cpu_seconds(pid: int) -> float:
    return (
        sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9
    )


def measure_idle_nodes(programs: Programs, layout: str) -> Figures:
    with start_chain(programs, layout, IDLE_SECONDS + 2) as directory:
        busy_pid = wait_for_task(directory, lambda task: task.task_index * TASK_SECONDS > 1)[-1].pid
        events = map(json.loads, (directory / "processes.jsonl").read_text().splitlines())
        start_seconds = {
            pid: read_cpu_seconds(pid) for pid in {event["pid"] for event in events} - {busy_pid}
        }
        time.sleep(IDLE_SECONDS)
        shares = [(read_cpu_seconds(pid) - seconds) / IDLE_SECONDS for pid, seconds in start_seconds.items()]
    return {"mean % of a core": 100 * sum(shares) / len(shares), "max": 100 * max(shares)}


def make_comparisons(programs: Programs) -> list[Comparison]:
    crashes = [
        Variant("connections reset", partial(measure_crashes, programs, signal.SIGKILL)),
        Variant("silent", partial(measure_crashes, programs, signal.SIGSTOP)),
    ]
    idle = [Variant(layout, partial(measure_idle_nodes, programs, layout)) for layout in ("4x4", "16x1")]
    return [Comparison("recovery/crash", crashes), Comparison("recovery/idle-cpu", idle)]
