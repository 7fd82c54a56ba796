"""Searches and helpers that several test files use."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import lifeline
from processes import wait_until


def get_throttle_path():
    return Path(os.environ["TMPDIR"], "throttle")


def throttle_task():
    """Keep a search of 10,000 tasks running for as long as the test keeps the file."""
    if get_throttle_path().exists():
        time.sleep(0.02)


class Leaves(lifeline.Search):
    """Counts the leaves of a binary tree."""

    def __init__(self, depth):
        self.depth = depth

    def make_root(self):
        return 0

    def execute(self, level, context):
        if level == self.depth:
            throttle_task()
            context.add(1)
        else:
            context.spawn(level + 1)
            context.spawn(level + 1)


class Calls(lifeline.Search):
    """Runs `function(element, context)` in one task for each element."""

    def __init__(self, function, elements=(None,)):
        self.function, self.elements = function, list(elements)

    def make_root(self):
        return None

    def execute(self, index, context):
        if index is None:
            for element_index in range(len(self.elements)):
                context.spawn(element_index)
        else:
            self.function(self.elements[index], context)


def add_all(addends):
    return lifeline.run(
        Calls(lambda addend, context: context.add(addend), addends), nodes=2, workers=1
    ).result


def run_with_faults(search, job_directory, **options):
    """Kill a worker process and a node, add a node, and make one leave. Tasks must call throttle_task()."""
    get_throttle_path().touch()
    job = lifeline.submit(
        search, job_dir=job_directory, nodes=3, workers=1, checkpoint_interval_ms=100, **options
    )
    members = wait_for_busy_members(job, 3)
    joiner = start_node(job)
    os.kill(find_worker_pid(members[2].pid), signal.SIGKILL)
    os.kill(members[0].pid, signal.SIGKILL)
    wait_until(lambda: joiner.pid in [node.pid for node in job.get_status(30).nodes], "the join")
    os.kill(members[1].pid, signal.SIGTERM)
    get_throttle_path().unlink()
    document = job.wait(120)
    assert joiner.wait(30) == 0
    return document


def find_worker_pid(node_pid):
    """Workers are the children of the node's template process."""
    parents = {pid: int(text.rpartition(b")")[2].split()[1]) for pid, text in read_process_files("stat")}
    return min(pid for pid, parent in parents.items() if parents.get(parent) == node_pid)


def start_node(job, **options):
    return subprocess.Popen(
        [
            job.directory / "python/program",
            "node",
            "--job-dir",
            job.directory,
            "--workers=1",
            "--listen=127.0.0.1:0",
            "--quiet",
        ],
        **options,
    )


def wait_for_busy_members(job, member_count):
    def find_members():
        status = job.get_status(30)
        assert status.state == "running", status
        is_ready = len(status.nodes) == member_count and all(node.task_count for node in status.nodes)
        return status.nodes if is_ready and status.tolerated_crash_count >= (member_count > 2) else None

    return wait_until(find_members, f"{member_count} busy members")


def read_process_files(name):
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            yield int(pid), Path("/proc", pid, name).read_bytes()


def list_job_processes(directory):
    return [pid for pid, text in read_process_files("cmdline") if f"{directory}/".encode() in text]


def start_script(path, source, *arguments):
    path.write_text(textwrap.dedent(source))
    return subprocess.Popen(
        [sys.executable, path, *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )


def run_script(path, source, *arguments):
    """Return the JSON that it prints."""
    process = start_script(path, source, *arguments)
    output, diagnostics = process.communicate(timeout=120)
    assert process.returncode == 0, diagnostics
    return json.loads(output)
