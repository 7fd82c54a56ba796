"""A job that cannot save on an interrupt runs on to its end."""

import signal

import pytest

from processes import poll_condition, wait_until

pytestmark = pytest.mark.usefixtures("kill_remaining_processes")


@pytest.mark.parametrize("script, expected_state", [("child_process", "finished"), ("exception", "failed")])
def test_job_ends_after_an_interrupt_that_cannot_save(cluster, script, expected_state):
    cluster.program = "scripted-search"
    _, member = cluster.start_job_without_directory(script, worker_count=1)
    member.send_signal(signal.SIGHUP)
    wait_until(lambda: "keeps running" in member.read_stderr(), "the refusal of the suspension")
    (cluster.directory / "start").touch()
    assert poll_condition(cluster.has_ended, 15), "the only task has no outcome after 15 s"
    assert cluster.read_result()["state"] == expected_state
