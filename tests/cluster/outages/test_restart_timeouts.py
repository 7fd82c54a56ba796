"""A silent run is replaced after its own recovery timeout: not sooner, not later, and whatever its length."""

import signal
import time

from processes import wait_until


def wait_until_established(cluster):
    contacts_path = cluster.job_directory / "run-1/contacts.json"
    wait_until(lambda: "start_age_ms" not in contacts_path.read_text(), "an established run")


def wait_for_restart_time(nodes):
    events = wait_until(lambda: [event for node in nodes for event in node.read_events("restarted")], "a run")
    return events[0]["unix_time_ns"] / 1e9


def test_joiner_waits_for_the_recovery_timeout_of_the_run_beyond_its_join_timeout(cluster, search):
    nodes = search.start_job(3, "--recovery-timeout-s", 12)
    wait_until_established(cluster)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    pause_time = time.time()
    joiner = cluster.start_node("--recovery-timeout-s", 1, "--join-timeout-s", 4)
    assert wait_for_restart_time([joiner]) - pause_time >= 12
    cluster.signal_nodes(nodes, signal.SIGCONT)
    cluster.wait_for_progress([*nodes, joiner])
    search.finish_job(run_count=2)


def test_pause_that_includes_a_waiting_node_restarts_nothing(cluster, search):
    nodes = search.start_job(3, "--recovery-timeout-s", 10)
    wait_until_established(cluster)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    joiner = cluster.start_node("--recovery-timeout-s", 10)
    joiner.wait_for_event("listening")
    time.sleep(0.5)
    cluster.signal_nodes([joiner], signal.SIGSTOP)
    time.sleep(11)
    cluster.signal_nodes([joiner], signal.SIGCONT)
    time.sleep(0.5)
    cluster.signal_nodes(nodes, signal.SIGCONT)
    cluster.wait_for_progress([*nodes, joiner])
    search.finish_job()


def test_survivors_of_a_silent_majority_wait_for_one_recovery_timeout(cluster, search):
    timeout_s = 20
    nodes = search.start_job(5, "--recovery-timeout-s", timeout_s, "--join-timeout-s", 10)
    wait_until_established(cluster)
    coordinator = cluster.get_coordinator()
    nodes.sort(key=lambda node: node is coordinator)  # It refreshes the contact file without a quorum.
    cluster.signal_nodes(nodes[:3], signal.SIGSTOP)
    pause_time = time.time()
    assert timeout_s - 2 <= wait_for_restart_time(nodes) - pause_time < 2 * timeout_s - 2
    cluster.signal_nodes(nodes[:3], signal.SIGCONT)
    cluster.wait_for_progress(nodes)
    search.finish_job(run_count=2)


def test_joiner_of_a_lost_run_is_admitted_to_the_next_only_once(cluster, search):
    """The pause makes the joiner repeat its request to the survivor before it reads the job directory."""
    survivor, *other_nodes = search.start_job(3, "--recovery-timeout-s", 3)
    cluster.kill_nodes(other_nodes)
    joiner = cluster.start_node()
    joiner.wait_for_event("listening")
    time.sleep(0.5)
    cluster.signal_nodes([joiner], signal.SIGSTOP)
    survivor.wait_for_event("restarted")
    cluster.wait_for_members([survivor])
    cluster.signal_nodes([joiner], signal.SIGCONT)
    joiner.wait_for_event("first_task")
    status = cluster.wait_for_members([survivor, joiner])
    assert sorted(member["id"] for member in status["nodes"]) == [1, 2]
    cluster.kill_processes()
