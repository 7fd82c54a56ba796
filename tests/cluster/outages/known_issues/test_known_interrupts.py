"""A job that cannot save on an interrupt runs on to its end."""

import signal

import pytest
from known_issue import HAS_TRIGGER, assert_promise, poll_condition

from processes import wait_until


@pytest.mark.parametrize("script, expected_state", [("child_process", "finished"), ("exception", "failed")])
def test_job_ends_after_an_interrupt_that_cannot_save(cluster, script, expected_state):
    """The member that joins through --seed disables snapshots."""
    cluster.program = "scripted-search"
    founder = cluster.start_node(script, worker_count=1)
    seed_arguments = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
    member = cluster.start_node("--job-dir", "private", *seed_arguments, worker_count=0)
    cluster.wait_for_members([founder, member])
    if HAS_TRIGGER:
        founder.send_signal(signal.SIGHUP)
        wait_until(lambda: "keeps running" in founder.read_stderr(), "the refusal of the suspension")
    (cluster.directory / "start").touch()
    assert_promise(poll_condition(cluster.has_ended, 15), "the only task has no outcome after 15 s")
    assert cluster.read_result()["state"] == expected_state
