"""The failure of a run that `lifeline restart` has replaced is not the outcome of the job."""

import signal

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue, poll_condition, wait_for_blocked_task


def has_view_of_two_members(nodes):
    """Only the coordinator of a view logs it."""
    events = [event for node in nodes for event in node.read_events("view_changed")]
    return any(event["detail"].startswith("2 members") for event in events)


@mark_known_issue("a member without the shared directory cannot check for a later run", False)
def test_wait_ignores_the_failure_of_seed_members_of_a_superseded_run(cluster):
    """The founder has no worker, so the root task runs on one of the two other members."""
    cluster.program = "scripted-search"
    founder = cluster.start_node("first_execution_throws", worker_count=0)
    cluster.wait_for_members([founder])
    token_options = ["--token-file", cluster.job_directory / "token"]
    for index in range(2):
        options = ["--seed", founder.get_address(), *token_options, "--job-dir", f"private-{index}"]
        cluster.start_node(*(options if HAS_TRIGGER else []), worker_count=1)
    old_nodes = list(cluster.nodes)
    cluster.wait_for_stable_members(old_nodes)
    (cluster.directory / "start").touch()
    failing_node = wait_for_blocked_task(cluster)

    cluster.signal_nodes(old_nodes, signal.SIGSTOP)
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.start_node(worker_count=1).wait_for_event("first_task")
    join_count = len(founder.read_events("joined"))
    cluster.signal_nodes(old_nodes, signal.SIGCONT)
    founder.wait_for_event("joined", occurrence_count=join_count + 1)
    if HAS_TRIGGER:  # As a contact of the first run, the founder would tell the waiter of the second.
        poll_condition(lambda: has_view_of_two_members(old_nodes[1:]), 10)

    seed_options = ["--seed", failing_node.get_address(), *token_options]
    waiter = cluster.start_process("lifeline", "wait", *seed_options)
    cluster.run_process("lifeline", "status", *seed_options)  # The waiter subscribes meanwhile.
    (cluster.directory / "release").touch()
    poll_condition(lambda: not waiter.is_running(), 5)
    (cluster.directory / "finish").touch()
    assert cluster.wait_for_result()["state"] == "finished"
    exit_code = waiter.wait_for_exit()
    assert_promise(exit_code == 0, f"the job has finished, but `wait` says: {waiter.read_stderr()}")
