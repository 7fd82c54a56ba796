"""Marks and checks for the tests of open bugs. Each asserts a promise that its trigger breaks.

With LIFELINE_OMIT_TRIGGERS=1, the tests omit their triggers and must pass.
"""

import os
import time

import pytest

from processes import POLL_INTERVAL_S, wait_until

HAS_TRIGGER = not os.environ.get("LIFELINE_OMIT_TRIGGERS")
TRIGGER_OPTIONS = [] if HAS_TRIGGER else ["--omit-trigger"]


class BrokenPromise(AssertionError):
    """The only failure that mark_known_issue excuses, so that a broken set-up still fails the test."""


def mark_known_issue(reason, is_deterministic):
    """A test that `is_deterministic` fails once its bug is fixed, until the mark is removed."""
    return pytest.mark.xfail(HAS_TRIGGER, reason=reason, raises=BrokenPromise, strict=is_deterministic)


def assert_promise(is_kept, message):
    if not is_kept:
        raise BrokenPromise(message)


def poll_condition(condition, timeout_s):
    """Return the first truthy value of `condition`, or its last value after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_S)
    return value


def list_events(cluster, event_name):
    return [event for node in cluster.nodes for event in node.read_events(event_name)]


def get_single_cpu_prefix():
    """Return a command prefix that confines the load of a test to one CPU, which differs between workers."""
    cpus = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return ["taskset", "--cpu-list", str(cpus[worker_index % len(cpus)])]


def select_typed_search(cluster, search_name):
    cluster.program = "typed-searches"
    cluster.command_prefix = ["env", f"SEARCH_NAME={search_name}"]


def start_script(cluster, node_count, *arguments, worker_count=1):
    """Start `scripted-search`, and let its script run once the job has its full crash tolerance."""
    cluster.program = "scripted-search"
    nodes = cluster.start_nodes(node_count, *arguments, *TRIGGER_OPTIONS, worker_count=worker_count)
    cluster.wait_for_stable_members(nodes)
    (cluster.directory / "start").touch()
    return nodes


def wait_for_blocked_task(cluster):
    """Return the node whose task of `scripted-search` waits for the file `release`."""
    path = cluster.directory / "blocked"
    pid = wait_until(lambda: path.exists() and path.read_text(), "a blocked task")
    return cluster.get_node({"pid": int(pid)})
