"""The report of a failed test. It must suffice for a diagnosis, because CI keeps no files."""

import contextlib
import json
import os
from collections import Counter
from pathlib import Path

from processes import Document, Process, read_events

MAX_LINE_COUNT = 8
MAX_TIMELINE_LENGTH = 60


def format_live_process(pid: int) -> str:
    """A long time in the run queue means CPU starvation. Without it, little CPU time means a stall."""
    states: Counter[str] = Counter()
    cpu_time_ns = run_queue_time_ns = 0
    for thread_path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            state = (thread_path / "stat").read_text().rpartition(")")[2].split()[0]
            states[state if state == "R" else f"{state}:{(thread_path / 'wchan').read_text()}"] += 1
            times_ns = (thread_path / "schedstat").read_text().split()
            cpu_time_ns += int(times_ns[0])
            run_queue_time_ns += int(times_ns[1])
    threads = ", ".join(f"{count} {state}" for state, count in sorted(states.items()))
    return f"pid {pid}: CPU {cpu_time_ns / 1e9:.1f} s, run queue {run_queue_time_ns / 1e9:.1f} s; {threads}"


def format_timeline(events: list[Document], start_unix_time_ns: int) -> list[str]:
    """Merge the events of a launcher and of its nodes. Each view appears once."""
    lines = []
    seen_views = set()
    for event in sorted(events, key=lambda event: int(event["unix_time_ns"])):
        if event["event"] == "view_changed":
            if (view := (event["epoch"], event["detail"])) in seen_views:
                continue
            seen_views.add(view)
        if event["event"] not in ("started", "listening", "first_task"):
            names = ("node_id", "epoch", "detail", "task_count", "instance", "exit_code", "signal")
            fields = " ".join(f"{name}={event[name]}" for name in names if name in event)
            time_s = (event["unix_time_ns"] - start_unix_time_ns) / 1e9
            lines.append(f"{time_s:.3f} s, pid {event['pid']}: {event['event']} {fields}")
    return lines[-MAX_TIMELINE_LENGTH:]


def read_process_log(process: Process) -> list[Document]:
    """Return the process log of a launcher with --job-dir, and no events for any other process."""
    if (job_directory := process.get_launcher_option("--job-dir")) is None:
        return []
    return read_events(process.stdout_path.parent / job_directory / "processes.jsonl")


def format_process(process: Process) -> list[str]:
    heading = f"{process}: exit code {process.get_exit_code()}"
    lines = []
    if process_log := read_process_log(process):
        lines += format_timeline(process_log + process.read_events(), process.start_unix_time_ns)
    else:
        names = [event["event"] for event in process.read_events() if event["event"] != "view_changed"]
        heading += f"; events: {' '.join(names)}"
    lines += [f"stderr: {line}" for line in process.read_stderr().splitlines()[-MAX_LINE_COUNT:]]
    for pid in process.list_session_pids()[:MAX_LINE_COUNT]:
        with contextlib.suppress(OSError):
            lines.append(format_live_process(pid))
    return [heading, *(f"    {line}" for line in lines)]


def format_job(job_directory: Path, status: Document | None) -> list[str]:
    return [
        f"load average: {os.getloadavg()[0]:.0f}; allowed CPUs: {len(os.sched_getaffinity(0))}",
        f"job directory: {' '.join(sorted(path.name for path in job_directory.glob('*')))}",
        f"last status: {json.dumps(status)[:4000]}",
    ]
