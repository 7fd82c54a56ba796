"""R168: a node becomes a member only after its `make_search`."""

import signal
import time

import pytest

from processes import poll_condition, wait_until

EXPECTED_RESULT = 64


@pytest.fixture(autouse=True)
def select_search(cluster):
    cluster.program = "saturating-search"


def start_idle_founder(cluster):
    founder = cluster.start_node("--default-problem", worker_count=0)
    founder.wait_for_event("joined")
    return founder


def start_blocked_node(cluster, *arguments, worker_count=1):
    """Return a node whose `make_search` waits for the removal of the file `block`."""
    (cluster.directory / "block").touch()
    node = cluster.start_node("--default-problem", *arguments, worker_count=worker_count)
    wait_until((cluster.directory / f"constructing-{node.pid}").exists, "the start of make_search")
    return node


def test_wait_outlasts_its_timeout_while_the_founder_is_in_make_search(cluster):
    start_blocked_node(cluster)
    wait_until((cluster.job_directory / "run-1/contacts.json").exists, "the founder's heartbeat")
    waiter = cluster.start_process("lifeline", "wait", "--job-dir", cluster.job_directory, "--timeout-s", 5)
    time.sleep(7)
    (cluster.directory / "block").unlink()
    waiter.assert_exit_code(0)


def test_accumulator_that_depends_on_make_search_is_exact(cluster):
    start_idle_founder(cluster)
    cluster.start_node(worker_count=1)
    assert cluster.wait_for_result()["result"] == EXPECTED_RESULT


def test_accumulator_on_joiners_without_workers_is_exact(cluster):
    cluster.wait_for_stable_members([start_idle_founder(cluster), *cluster.start_nodes(2, worker_count=0)])
    cluster.start_node(worker_count=1)
    assert cluster.wait_for_result()["result"] == EXPECTED_RESULT


def test_joiner_resumes_the_job_that_all_members_leave_during_its_make_search(cluster):
    founder = start_idle_founder(cluster)
    joiner = start_blocked_node(cluster, "--join-timeout-s", 5)
    time.sleep(6)
    founder.send_signal(signal.SIGTERM)
    founder.assert_exit_code(75)
    assert not joiner.read_events("joined")
    (cluster.directory / "block").unlink()
    joiner.assert_exit_code(0)
    assert "from snapshot" in joiner.read_stderr()
    assert cluster.read_result()["result"] == EXPECTED_RESULT


@pytest.mark.parametrize("is_founder", [True, False])
@pytest.mark.parametrize("signal_number, exit_code", [(signal.SIGTERM, 0), (signal.SIGINT, 75)])
def test_signal_ends_a_node_during_its_make_search(cluster, is_founder, signal_number, exit_code):
    if not is_founder:
        start_idle_founder(cluster)
    node = start_blocked_node(cluster)
    node.send_signal(signal_number)
    node.assert_exit_code(exit_code)
    (cluster.directory / "block").unlink()
    cluster.start_node(worker_count=1)
    assert cluster.wait_for_result()["result"] == EXPECTED_RESULT


@pytest.mark.parametrize("is_founder", [True, False])
def test_exception_of_make_search_on_a_node_without_workers_fails_the_job(cluster, is_founder):
    if not is_founder:
        start_idle_founder(cluster)
    (cluster.directory / "throw").touch()
    cluster.start_node("--default-problem", worker_count=0).assert_exit_code(1)
    assert "the file `throw` exists" in cluster.wait_for_result()["error"]


def test_crashes_of_three_founders_in_make_search_fail_the_job(cluster):
    cluster.program = "lifeline-user-code-search"
    cluster.start_nodes(3, "--site", "make_search", "--fault", "abort")
    assert "task_crashed" in cluster.wait_for_result()["error"]


def test_crashes_of_three_joiners_in_make_search_fail_the_job(cluster):
    founder = start_idle_founder(cluster)
    (cluster.directory / "abort").touch()
    cluster.start_nodes(3)
    assert "task_crashed" in cluster.wait_for_result()["error"]
    founder.assert_exit_code(1)


def test_first_nodes_run_make_search_concurrently(cluster):
    founder = start_blocked_node(cluster)
    joiner = cluster.start_node(worker_count=1)
    wait_until((cluster.directory / f"constructing-{joiner.pid}").exists, "the start of make_search")
    assert not founder.read_events("joined")
    (cluster.directory / "block").unlink()
    assert cluster.wait_for_result()["result"] == EXPECTED_RESULT


def test_check_injects_a_crash_after_a_slow_make_search(cluster):
    arguments = ["--trials", 1, "--construction-ms", 3000, "--leaf-count", 1000]
    cluster.run_process(cluster.program, "check", *arguments, timeout_s=120).assert_exit_code(0)


def start_seeded_node(cluster, seed, *arguments):
    options = ["--seed", seed, "--token-file", cluster.job_directory / "token", "--join-timeout-s", 4]
    options += ["--job-dir", f"private-{len(cluster.nodes)}"]
    return cluster.start_node(*options, *arguments, worker_count=0)


def test_make_search_of_the_founder_extends_the_join_timeout_of_a_chain_of_seeds(cluster):
    nodes = [start_blocked_node(cluster, worker_count=0)]
    for _ in range(2):
        nodes.append(start_seeded_node(cluster, nodes[-1].get_address()))
    time.sleep(6)
    assert all(node.is_running() for node in nodes)
    (cluster.directory / "block").unlink()
    cluster.wait_for_members(nodes)
    cluster.start_node(worker_count=1)
    assert cluster.wait_for_result()["result"] == EXPECTED_RESULT


def test_joiners_that_seed_each_other_time_out_after_the_crash_of_a_constructing_founder(cluster):
    founder = start_blocked_node(cluster)
    founder_address = founder.get_address()
    second_address = founder_address.replace("127.0.0.1", "127.0.0.2")
    first = start_seeded_node(cluster, founder_address, "--seed", second_address)
    second = start_seeded_node(cluster, first.get_address(), "--listen", second_address)
    time.sleep(6)
    assert first.is_running() and second.is_running()
    cluster.kill_nodes([founder])
    first.assert_exit_code(1)
    second.assert_exit_code(1)


def test_cancel_ends_a_job_during_the_make_search_of_its_founder(cluster):
    founder = start_blocked_node(cluster)
    wait_until(
        lambda: "no member yet" in cluster.run_tool("status", "--timeout-s", 0.1).read_stderr(),
        "the status of a starting run",
    )
    cluster.run_tool("cancel").assert_exit_code(0)
    founder.assert_exit_code(1)
    assert cluster.read_result()["state"] == "cancelled"
    (cluster.directory / "block").unlink()
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.start_node(worker_count=1).assert_exit_code(0)
    assert cluster.read_result()["result"] == EXPECTED_RESULT


def test_joiners_in_make_search_leave_the_restart_to_a_survivor(cluster):
    members = cluster.start_nodes(3, "--default-problem", "--recovery-timeout-s", 5, worker_count=0)
    cluster.wait_for_stable_members(members)
    survivor = next(node for node in members if not node.read_events("founded"))
    joiner = start_blocked_node(cluster)
    # The pause lets the joiner find the run dead before the survivor does.
    cluster.signal_nodes([survivor], signal.SIGSTOP)
    cluster.kill_nodes([node for node in members if node is not survivor])
    time.sleep(9)
    cluster.signal_nodes([survivor], signal.SIGCONT)
    survivor.wait_for_event("founded")
    (cluster.directory / "block").unlink()
    joiner.assert_exit_code(0)
    assert cluster.wait_for_result()["result"] == EXPECTED_RESULT


def test_node_that_starts_after_the_crashes_delays_no_restart(cluster):
    members = cluster.start_nodes(3, "--default-problem", "--recovery-timeout-s", 2, worker_count=0)
    cluster.wait_for_stable_members(members)
    survivor = members[0]
    cluster.signal_nodes([survivor], signal.SIGSTOP)
    join_count = len(survivor.read_events("joined"))
    cluster.kill_nodes(members[1:])
    start_blocked_node(cluster)
    cluster.signal_nodes([survivor], signal.SIGCONT)
    wait_until(lambda: len(survivor.read_events("joined")) > join_count, "the survivor's next run")
    cluster.kill_processes()


def test_joiner_restarts_the_job_whose_members_crash_during_its_make_search(cluster):
    founder = start_idle_founder(cluster)
    joiner = start_blocked_node(cluster, "--join-timeout-s", 4)
    cluster.kill_nodes([founder])
    time.sleep(7)
    (cluster.directory / "block").unlink()
    joiner.assert_exit_code(0)
    assert cluster.read_result()["result"] == EXPECTED_RESULT


def test_make_search_does_not_increase_the_start_timeout_of_a_silent_founder(cluster):
    founder = start_idle_founder(cluster)
    joiner = start_blocked_node(cluster)
    cluster.signal_nodes([founder], signal.SIGSTOP)
    time.sleep(25)  # After timeouts of 3, 6 and 12 s, the next would be 24 s.
    (cluster.directory / "block").unlink()
    start_time = time.monotonic()
    joiner.wait_for_event("founded")
    assert time.monotonic() - start_time < 12
    assert cluster.wait_for_result()["result"] == EXPECTED_RESULT
    cluster.kill_processes()


def start_node_with_max_value(cluster, max_value, worker_count):
    cluster.command_prefix = ["/usr/bin/env", f"MAX_VALUE={max_value}"]
    node = cluster.start_node("--default-problem", worker_count=worker_count)
    cluster.command_prefix = []
    return node


def assert_refused_before_membership(node):
    node.assert_exit_code(1)
    assert "refused: this node computes differently from the job" in node.read_stderr()
    assert not node.read_events("joined")


@pytest.mark.parametrize("worker_count", [0, 1])
def test_joiner_with_other_derived_data_is_never_admitted(cluster, worker_count):
    start_node_with_max_value(cluster, 2, worker_count=0).wait_for_event("joined")
    assert_refused_before_membership(start_node_with_max_value(cluster, 0, worker_count))
    start_node_with_max_value(cluster, 2, worker_count=1)
    assert cluster.wait_for_result()["result"] == EXPECTED_RESULT


def test_founder_with_other_derived_data_loads_no_snapshot(cluster):
    founder = start_node_with_max_value(cluster, 2, worker_count=0)
    founder.wait_for_event("joined")
    founder.send_signal(signal.SIGINT)
    founder.assert_exit_code(75)
    assert_refused_before_membership(start_node_with_max_value(cluster, 0, worker_count=1))
    node = start_node_with_max_value(cluster, 2, worker_count=1)
    node.assert_exit_code(0)
    assert "from snapshot" in node.read_stderr()
    assert cluster.read_result()["result"] == EXPECTED_RESULT


def test_search_whose_only_value_is_1_is_compared(cluster):
    start_node_with_max_value(cluster, 1, worker_count=0).wait_for_event("joined")
    assert_refused_before_membership(start_node_with_max_value(cluster, 0, worker_count=1))
    cluster.kill_processes()


def test_seed_joiner_in_make_search_learns_the_result(cluster):
    founder = start_idle_founder(cluster)
    options = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
    (cluster.directory / "block").touch()
    joiner = cluster.start_node(*options, "--job-dir", "joiner", worker_count=0)
    wait_until((cluster.directory / f"constructing-{joiner.pid}").exists, "the start of make_search")
    # The pause extends the joiner's make_search beyond that of the node with workers.
    cluster.signal_nodes([joiner], signal.SIGSTOP)
    (cluster.directory / "block").unlink()
    for node in (cluster.start_node(worker_count=1), founder):
        node.assert_exit_code(0)
    joiner.send_signal(signal.SIGCONT)
    assert poll_condition(lambda: joiner.get_exit_code() == 0, 5), "the joiner has no result after 5 s"
    assert not joiner.read_events("joined")
    assert joiner.read_stdout() == founder.read_stdout() != ""
