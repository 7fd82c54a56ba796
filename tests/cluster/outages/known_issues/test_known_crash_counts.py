"""Three deaths fail a job if its tasks have caused them, and only then."""

import os

import pytest
from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

MAX_CRASH_COUNT = 3


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="the task has assembly code for x86-64 only")
@mark_known_issue("no code of the node runs at an exit system call in inline assembly", True)
def test_task_that_exits_by_inline_assembly_fails_the_job(cluster):
    cluster.program = "lifeline-user-code-search"
    for _ in range(MAX_CRASH_COUNT + 1):
        cluster.start_node("--fault", "assembly" if HAS_TRIGGER else "_exit").wait_for_exit()
    has_equal_exits = len({node.get_exit_code() for node in cluster.nodes}) == 1
    assert_promise(cluster.has_ended(), "each further node dies, and the job has no error", has_equal_exits)
    assert cluster.read_result()["error"].startswith("task_crashed")
