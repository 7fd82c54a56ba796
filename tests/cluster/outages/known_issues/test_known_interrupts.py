"""A job that cannot save on an interrupt runs on to its end."""

import signal

import pytest
from known_issue import HAS_TRIGGER, assert_promise, poll_condition

from processes import wait_until


@pytest.mark.parametrize("script, expected_state", [("child_process", "finished"), ("exception", "failed")])
def test_job_ends_after_an_interrupt_that_cannot_save(cluster, script, expected_state):
    cluster.program = "scripted-search"
    _, member = cluster.start_job_without_directory(script, worker_count=1)
    if HAS_TRIGGER:
        member.send_signal(signal.SIGHUP)
        wait_until(lambda: "keeps running" in member.read_stderr(), "the refusal of the suspension")
    (cluster.directory / "start").touch()
    assert_promise(poll_condition(cluster.has_ended, 15), "the only task has no outcome after 15 s")
    assert cluster.read_result()["state"] == expected_state
