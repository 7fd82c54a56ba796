"""The failure of a run that `lifeline restart` has replaced is not the outcome of the job."""

import signal

import pytest

from processes import BIN_DIRECTORY, poll_condition, wait_until
from scripted_job import wait_for_blocked_task

MAX_CRASH_COUNT = 3


def test_third_crash_in_a_superseded_run_does_not_fail_the_job(cluster):
    """The last node stores the failure twice: from its last view, and 4 s later from the crash handler."""
    trigger_path = cluster.directory / "trigger"
    trigger_path.touch()
    cluster.program = "lifeline-faulty-search"
    preload_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-result-sync.so'}"]
    cluster.command_prefix = preload_prefix
    for _ in range(MAX_CRASH_COUNT - 1):
        cluster.start_node("segfault", trigger_path, worker_count=1).wait_for_exit()
    cluster.command_prefix = [*preload_prefix, "RESULT_SYNC_DELAY_MS=4000"]
    last_node = cluster.start_node(worker_count=1)
    cluster.command_prefix = preload_prefix
    wait_until(lambda: list(cluster.job_directory.glob("pending-*result.json*")), "the start of the write")
    cluster.signal_nodes([last_node], signal.SIGSTOP)
    cluster.run_tool("restart", "--timeout-s", 0.1).assert_exit_code(0)
    trigger_path.unlink()
    trigger_path.mkdir()
    last_node.send_signal(signal.SIGCONT)
    last_node.wait_for_exit()
    cluster.start_node().assert_exit_code(0)
    assert cluster.read_result()["result"] == 1024


def test_seed_member_stores_no_cancellation_of_a_superseded_run_in_the_shared_directory(cluster, search):
    (founder,) = search.start_job(1)
    seed_options = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
    (member,) = cluster.start_busy_nodes(1, *seed_options, "--join-timeout-s", 5)
    cluster.remove_nodes([founder])
    cluster.signal_nodes([member], signal.SIGSTOP)
    cluster.run_tool("restart", "--timeout-s", 0.1).assert_exit_code(0)
    member.send_signal(signal.SIGCONT)
    seed_options[1] = member.get_address()
    tool = cluster.start_process("lifeline", "cancel", *seed_options)
    member.wait_for_event("storing_result")
    member.assert_exit_code(1)
    tool.assert_exit_code(1)
    assert not cluster.has_ended()
    assert list(cluster.job_directory.glob("result-*.json"))


def test_refused_node_start_does_not_fence_the_cancellation_of_the_live_run(cluster):
    def get_seed_options(node):
        return ["--seed", node.get_address(), "--token-file", cluster.job_directory / "token"]

    def replace_member(member, job_directory):
        options = ["--job-dir", job_directory, "--join-timeout-s", 20, *get_seed_options(member)]
        node = cluster.start_node(*options, worker_count=0)
        node.wait_for_event("joined")
        cluster.remove_nodes([member])
        return node

    cluster.program = "lifeline-faulty-search"
    member = cluster.start_node("throw", cluster.directory / "trigger", worker_count=0)
    member.wait_for_event("joined")
    for index in range(2):  # No address of the contact file remains a member.
        member = replace_member(member, f"private-{index}")
    (cluster.job_directory / "run-1/log-index").unlink()
    cluster.start_node().assert_exit_code(1)
    assert (cluster.job_directory / "run-2").exists()
    member = replace_member(member, cluster.job_directory)
    tool = cluster.start_process("lifeline", "cancel", *get_seed_options(member))
    member.assert_exit_code(1)
    tool.assert_exit_code(0)
    assert cluster.read_result()["state"] == "cancelled"


def has_view_of_two_members(nodes):
    """Only the coordinator of a view logs it."""
    events = [event for node in nodes for event in node.read_events("view_changed")]
    return any(event["detail"].startswith("2 members") for event in events)


@pytest.mark.parametrize("founder_fate", ["continued", "killed"])
def test_wait_ignores_the_failure_of_seed_members_of_a_superseded_run(cluster, founder_fate):
    """The founder has no worker, so the root task runs on one of the two other members."""
    cluster.program = "scripted-search"
    founder = cluster.start_node("first_execution_throws", worker_count=0)
    cluster.wait_for_members([founder])
    token_options = ["--token-file", cluster.job_directory / "token"]
    for index in range(2):
        options = ["--seed", founder.get_address(), *token_options, "--job-dir", f"private-{index}"]
        # At this host, no connection of another process takes the port while the node changes its run.
        cluster.start_node(*options, "--listen", "127.0.0.3:0", worker_count=1)
    old_nodes = list(cluster.nodes)
    cluster.wait_for_stable_members(old_nodes)
    (cluster.directory / "start").touch()
    failing_node = wait_for_blocked_task(cluster)

    cluster.signal_nodes(old_nodes, signal.SIGSTOP)
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.start_node(worker_count=1).wait_for_event("first_task")
    join_count = len(founder.read_events("joined"))
    if founder_fate == "killed":
        cluster.kill_nodes([founder])
        cluster.signal_nodes(old_nodes[1:], signal.SIGCONT)
    else:
        cluster.signal_nodes(old_nodes, signal.SIGCONT)
        founder.wait_for_event("joined", occurrence_count=join_count + 1)
    # As a contact of the first run, the founder would tell the waiter of the second.
    poll_condition(lambda: has_view_of_two_members(old_nodes[1:]), 10)

    seed_options = ["--seed", failing_node.get_address(), *token_options]
    waiter = cluster.start_process("lifeline", "wait", *seed_options)
    cluster.run_process("lifeline", "status", *seed_options)  # The waiter subscribes meanwhile.
    (cluster.directory / "release").touch()
    poll_condition(lambda: not waiter.is_running(), 5)
    (cluster.directory / "finish").touch()
    assert cluster.wait_for_result()["state"] == "finished"
    exit_code = waiter.wait_for_exit()
    assert exit_code == 0, f"the job has finished, but `wait` says: {waiter.read_stderr()}"
