"""Three deaths fail a job if its tasks have caused them, and only then."""

import os
import signal

import pytest
from known_issue import HAS_TRIGGER, assert_exit_promise, assert_promise, mark_known_issue

from processes import wait_until

MAX_CRASH_COUNT = 3


@mark_known_issue("a kill during a memory alert cannot be told from one for lack of memory", False)
def test_unrelated_kills_during_memory_alerts_do_not_fail_the_job(cluster):
    """Each node would stop growing 44 MiB below its limit."""
    trigger_path = cluster.directory / "trigger"
    trigger_path.touch()
    cluster.program = "lifeline-faulty-search"
    cluster.command_prefix = ["prlimit", f"--rss={300 << 20}"]
    for _ in range(MAX_CRASH_COUNT):
        node = cluster.start_node("allocate", trigger_path)
        wait_until(lambda: node.read_peak_memory_mib() > 256, "the allocation")
        if not HAS_TRIGGER:
            node.wait_for_event("memory_alert_ended")
            wait_until(lambda: not list(cluster.job_directory.glob("run-*/memory-alert-*")), "no alert file")
        node.send_signal(signal.SIGKILL)
        node.wait_for_exit()
    trigger_path.unlink()
    trigger_path.mkdir()
    node = cluster.start_node()
    assert_exit_promise(node, "at least one ran out of memory")


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="the task has assembly code for x86-64 only")
@mark_known_issue("no code of the node runs at an exit system call in inline assembly", True)
def test_task_that_exits_by_inline_assembly_fails_the_job(cluster):
    cluster.program = "lifeline-user-code-search"
    for _ in range(MAX_CRASH_COUNT + 1):
        cluster.start_node("--fault", "assembly" if HAS_TRIGGER else "_exit").wait_for_exit()
    has_equal_exits = len({node.get_exit_code() for node in cluster.nodes}) == 1
    assert_promise(cluster.has_ended(), "each further node dies, and the job has no error", has_equal_exits)
    assert cluster.read_result()["error"].startswith("task_crashed")
