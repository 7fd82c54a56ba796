"""A run that loses its founder before it can survive that is founded again within seconds.

A stopped process neither answers nor refuses a connection, like a machine without power.
"""

import signal
import time

import pytest
from processes import wait_until
from trees import SMALL_TREE

RECOVERY_LIMIT_S = 5.0
JOB = SMALL_TREE.get_timed_arguments(3, 6)


def assert_workers_busy_in_time(nodes, loss_unix_time_ns):
    (restart,) = wait_until(
        lambda: [event for node in nodes for event in node.read_events("restarted")], "a run"
    )

    def find_busy_times(node):
        times = [event["unix_time_ns"] for event in node.read_events("all_workers_busy")]
        return [unix_time_ns for unix_time_ns in times if unix_time_ns > restart["unix_time_ns"]]

    for node in nodes:
        busy_times = wait_until(lambda: find_busy_times(node), f"work for all workers of {node}")
        assert (busy_times[0] - loss_unix_time_ns) / 1e9 <= RECOVERY_LIMIT_S


def test_founder_is_lost_after_it_has_claimed_the_run(cluster):
    (cluster.job_directory / "run-1").mkdir(parents=True)
    loss_unix_time_ns = time.time_ns()
    assert_workers_busy_in_time(cluster.start_nodes(3, *JOB), loss_unix_time_ns)
    cluster.assert_finished(SMALL_TREE.get_result(), run_count=2)


@pytest.mark.parametrize("member_count", [0, 1])
def test_only_voter_is_lost_and_joins_the_next_run_when_it_returns(cluster, member_count):
    founder = cluster.start_node(*JOB)
    wait_until((cluster.job_directory / "run-1/contacts.json").exists, "the contact file")
    nodes = cluster.start_nodes(member_count)
    for node in nodes:
        node.wait_for_event("joined")
    cluster.signal_nodes([founder], signal.SIGSTOP)
    loss_unix_time_ns = time.time_ns()
    assert_workers_busy_in_time(nodes + cluster.start_nodes(3 - member_count), loss_unix_time_ns)
    cluster.signal_nodes([founder], signal.SIGCONT)
    founder.wait_for_event("joined", 2)
    cluster.assert_finished(SMALL_TREE.get_result(), run_count=2)


@pytest.mark.sanitizer
def test_pause_of_all_members_of_a_young_run_founds_no_other(cluster, search):
    nodes = cluster.start_busy_nodes(2, *search.get_arguments())
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    time.sleep(4)
    cluster.signal_nodes(nodes[::-1], signal.SIGCONT)
    cluster.wait_for_progress(nodes)
    search.finish_job(run_count=1)
