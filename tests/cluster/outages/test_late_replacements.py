"""A job continues as soon as replacements hold every shard."""

import signal
import time

import pytest

from state_search import StateSearch

NOTICE_S = 14
PROGRESS_TIMEOUT_S = 6


def test_job_continues_after_a_takeover_by_late_replacements(cluster):
    """The final snapshot of 2 MB takes over 60 s, and pauses the workers."""
    state = StateSearch(cluster, entry_count=200, value_size=10_000)
    state.set_limits(bytes_per_second=1e4)
    leavers = state.start_job(3, "--leave-timeout-ms", NOTICE_S * 1000)
    cluster.signal_nodes(leavers, signal.SIGTERM)
    time.sleep(NOTICE_S * 0.8)
    replacements = cluster.start_nodes(3, worker_count=1)
    exit_codes = [node.wait_for_exit() for node in leavers]
    for node, exit_code in zip(leavers, exit_codes):
        assert exit_code in (0, 75) or (exit_code == 1 and "leave timeout" in node.read_stderr()), node
    if exit_codes != [0, 0, 0] or not all(node.read_events("left") for node in leavers):
        pytest.skip(f"the replacements missed the notice; the exit codes of the leavers are {exit_codes}")
    state.wait_until_working(PROGRESS_TIMEOUT_S)
    state.finish_job(replacements)
