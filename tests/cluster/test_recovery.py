"""Snapshots, restarts, and tasks that fail."""

import json
import resource
import signal
import time
from pathlib import Path

import pytest
from processes import wait_until
from trees import SMALL_TREE

JOB = SMALL_TREE.get_timed_arguments(6, 8)
LONG_JOB = SMALL_TREE.get_timed_arguments(600, 8)
FAULTY_LEAF_COUNT = 1024


def suspend_job(cluster, nodes):
    cluster.signal_nodes(nodes[:1], signal.SIGINT)
    for node in nodes:
        node.assert_exit_code(75)


def assert_resumed(cluster, nodes, saved_task_count):
    """Assert the exact result, and that the last run did not repeat the saved tasks."""
    for node in nodes:
        node.assert_exit_code(0)
    document = cluster.read_result()
    assert document["result"] == SMALL_TREE.get_result()
    assert document["statistics"]["task_count"] == SMALL_TREE.task_count
    executed_task_count = sum(node.read_events("finished")[0]["task_count"] for node in nodes)
    assert executed_task_count <= SMALL_TREE.task_count - saved_task_count
    return document


def get_restart_messages(nodes):
    return [event["detail"] for node in nodes for event in node.read_events("restarted")]


def start_seeded_nodes(cluster, founder, node_count):
    options = ["--seed", founder.wait_for_event("listening")["detail"]]
    options += ["--token-file", cluster.job_directory / "token"]
    nodes = [cluster.start_node(*options, "--job-dir", f"private-{index}") for index in range(node_count)]
    cluster.wait_for_tasks(nodes)
    return nodes, options


def get_non_voters(cluster, nodes):
    voter_count = min(7, len(nodes) - 1 + len(nodes) % 2)
    status = cluster.wait_for_status(
        lambda status: sum(member["is_voter"] for member in status["nodes"]) == voter_count, "all voters"
    )
    return [cluster.get_node(member) for member in status["nodes"] if not member["is_voter"]]


@pytest.mark.sanitizer
def test_killed_job_resumes_from_its_snapshot_on_another_node_count(cluster):
    nodes = cluster.start_busy_nodes(3, *JOB)
    saved_task_count = cluster.take_snapshot()
    status = cluster.get_status()
    assert status["latest_snapshot"] > 0 and status["snapshot_age_seconds"] < 30
    cluster.kill_nodes(nodes)
    assert assert_resumed(cluster, cluster.start_nodes(5), saved_task_count)["statistics"]["run_count"] == 2


def test_periodic_snapshots_are_taken_and_old_ones_deleted(cluster):
    cluster.start_nodes(3, "--snapshot-interval-s", 0.1, *JOB)
    cluster.wait_for_status(lambda status: status["latest_snapshot"] >= 6, "six snapshots")
    cluster.assert_finished(SMALL_TREE.get_result())
    assert 2 <= len(list(cluster.job_directory.glob("run-1/snapshot-*/manifest"))) <= 3


@pytest.mark.sanitizer
def test_suspension_saves_the_progress(cluster):
    nodes = cluster.start_busy_nodes(3, *JOB)
    status = cluster.wait_for_status(lambda status: status["task_count"] > 0, "committed tasks")
    suspend_job(cluster, nodes)
    assert_resumed(cluster, cluster.start_nodes(4), status["task_count"])


def test_job_whose_nodes_all_leave_resumes_later(cluster):
    nodes = cluster.start_busy_nodes(4, "--leave-timeout-ms", 4000, *JOB)
    status = cluster.wait_for_status(lambda status: status["task_count"] > 0, "committed tasks")
    cluster.signal_nodes(nodes, signal.SIGTERM)
    exit_codes = {node.wait_for_exit() for node in nodes}
    assert 75 in exit_codes and exit_codes <= {0, 75}
    assert cluster.get_status()["state"] == "suspended"
    assert_resumed(cluster, cluster.start_nodes(4), status["task_count"])


def test_damaged_snapshot_falls_back_to_the_previous_one(cluster):
    nodes = cluster.start_busy_nodes(2, *JOB)
    saved_task_count = cluster.take_snapshot()
    suspend_job(cluster, nodes)
    snapshots = sorted(
        (path.parent for path in cluster.job_directory.glob("run-1/snapshot-*/manifest")),
        key=lambda path: int(path.name.removeprefix("snapshot-")),
    )
    shard_path = snapshots[-1] / "node-1"
    shard_path.write_bytes(shard_path.read_bytes()[:-1])
    new_nodes = cluster.start_nodes(4)
    assert_resumed(cluster, new_nodes, saved_task_count)
    assert "is damaged (node-1" in "".join(node.read_stderr() for node in new_nodes)
    [message] = get_restart_messages(new_nodes)
    assert snapshots[-2].name.replace("-", " ") in message


def test_failing_disk_fails_the_snapshot_and_not_the_job(cluster):
    nodes = cluster.start_busy_nodes(2, *LONG_JOB)
    latest_snapshot = cluster.get_status()["latest_snapshot"]
    blockers = [cluster.job_directory / f"run-1/snapshot-{latest_snapshot + step}" for step in range(1, 99)]
    for path in blockers:
        path.touch()
    process = cluster.run_tool("snapshot")
    process.assert_exit_code(1)
    assert "failed" in process.read_stderr()
    for path in blockers:
        path.unlink(missing_ok=True)
    cluster.run_tool("snapshot").assert_exit_code(0)
    assert cluster.wait_for_members(nodes)["run_count"] == 1
    cluster.kill_processes()


@pytest.mark.sanitizer
def test_lost_shard_restarts_the_job_and_the_tools_follow(cluster):
    nodes = cluster.start_busy_nodes(4, "--replicas", 1, *JOB)
    saved_task_count = cluster.take_snapshot()
    waiter = cluster.start_process("lifeline", "wait", "--job-dir=job")
    watcher = cluster.start_process("lifeline", "status", "--watch", "--json", "--job-dir=job")
    wait_until(watcher.read_stdout, "the first line of --watch")
    [victim] = get_non_voters(cluster, nodes)
    cluster.kill_nodes([victim])
    nodes.remove(victim)
    document = assert_resumed(cluster, nodes, saved_task_count)
    [message] = get_restart_messages(nodes)
    assert "shard_lost" in message and "from snapshot" in message
    assert all(len({event["detail"] for event in node.read_events("listening")}) == 1 for node in nodes)
    for process in (waiter, watcher):
        process.assert_exit_code(0)
    assert json.loads(waiter.read_stdout()) == document
    assert json.loads(watcher.read_stdout().splitlines()[-1])["state"] == "finished"


def test_survivors_restart_the_job_after_the_loss_of_most_voters(cluster):
    nodes = cluster.start_busy_nodes(6, *JOB, worker_count=1)
    time.sleep(2.5)  # R30: a crash surely sends a FIN only on a sentinel, and those open within about 1 s.
    survivors = get_non_voters(cluster, nodes)
    survivors.append(next(node for node in nodes if node not in survivors))
    saved_task_count = cluster.take_snapshot()
    cluster.kill_nodes([node for node in nodes if node not in survivors])
    cluster.wait_for_status(lambda status: status["run_count"] == 2, "the second run", timeout_s=25)
    assert_resumed(cluster, [*survivors, *cluster.start_nodes(2)], saved_task_count)


def test_launcher_finishes_a_job_whose_nodes_all_crash(cluster):
    schedule = cluster.directory / "schedule"
    schedule.write_text("1s crash all\n1s join 4\n")
    options = ["--nodes", 4, "--workers", 2, "--schedule", schedule, "--snapshot-interval-s", 0.3, "--json"]
    launcher = cluster.run_process(cluster.program, "run", *options, *SMALL_TREE.get_timed_arguments(3, 8))
    launcher.assert_exit_code(0)
    document = json.loads(launcher.read_stdout())
    assert document["result"] == SMALL_TREE.get_result()
    assert document["statistics"]["run_count"] == 2


@pytest.mark.parametrize("keeps_founder", [False, True])
def test_nodes_with_seeds_restart_after_the_loss_of_a_shard(cluster, keeps_founder):
    """Without the founder, they start from the root tasks."""
    [founder] = cluster.start_busy_nodes(1, "--replicas", 1, *JOB)
    nodes, seed_options = start_seeded_nodes(cluster, founder, 3 if keeps_founder else 4)
    waiter = cluster.start_process("lifeline", "wait", *seed_options)
    cluster.run_tool("snapshot").assert_exit_code(0)
    if keeps_founder:
        nodes.append(founder)
    else:
        cluster.signal_nodes([founder], signal.SIGTERM)
        founder.assert_exit_code(0)
        process = cluster.run_tool("snapshot")
        process.assert_exit_code(1)
        assert "no member has the job directory" in process.read_stderr()
        assert "no snapshots are taken" in cluster.run_tool("status").read_stdout()
    [victim] = get_non_voters(cluster, nodes)
    cluster.kill_nodes([victim])
    nodes.remove(victim)
    for node in [*nodes, waiter]:
        node.assert_exit_code(0)
    document = json.loads(waiter.read_stdout())
    assert (document["result"], document["statistics"]["run_count"]) == (SMALL_TREE.get_result(), 2)
    (message,) = get_restart_messages(nodes)
    assert ("from snapshot" if keeps_founder else "from the root tasks") in message
    assert all(node.read_events("finished")[0]["task_count"] > 0 for node in nodes)


def test_restart_reopens_a_cancelled_job_but_no_running_or_finished_one(cluster):
    nodes = cluster.start_busy_nodes(2, *JOB)
    saved_task_count = cluster.take_snapshot()
    cluster.run_tool("restart").assert_exit_code(1)
    cluster.run_tool("cancel").assert_exit_code(0)
    for node in nodes:
        node.assert_exit_code(1)
    cluster.run_tool("restart").assert_exit_code(0)
    document = assert_resumed(cluster, cluster.start_nodes(4), saved_task_count)
    cluster.run_tool("restart").assert_exit_code(1)
    assert cluster.read_result() == document


def test_other_build_resumes_only_after_it_is_accepted(cluster):
    nodes = cluster.start_busy_nodes(2, *JOB)
    saved_task_count = cluster.take_snapshot()
    suspend_job(cluster, nodes)
    other_build = cluster.directory / "other-build"
    other_build.write_bytes(Path(nodes[0].command[0]).read_bytes() + b"\0")
    other_build.chmod(0o700)
    refused_node = cluster.start_node(program=str(other_build))
    refused_node.assert_exit_code(1)
    assert "`lifeline restart --accept-build`" in refused_node.read_stderr()
    cluster.run_tool("restart", "--accept-build").assert_exit_code(0)
    new_nodes = [cluster.start_node(program=str(other_build)) for _ in range(4)]
    cluster.wait_for_members(new_nodes)
    cluster.start_node().assert_exit_code(1)
    assert_resumed(cluster, new_nodes, saved_task_count)


@pytest.fixture(name="trigger_path")
def select_faulty_search(cluster):
    cluster.program = "lifeline-faulty-search"
    core_limits = resource.getrlimit(resource.RLIMIT_CORE)
    resource.setrlimit(resource.RLIMIT_CORE, (0, core_limits[1]))
    yield cluster.directory / "trigger"
    resource.setrlimit(resource.RLIMIT_CORE, core_limits)


@pytest.mark.parametrize("command", [["sequential"], ["run", "--nodes", 3, "--workers", 2]])
@pytest.mark.parametrize("fault, message", [("throw", "of the leaf"), ("report", "of report")])
def test_exception_fails_the_job_with_its_message(cluster, trigger_path, command, fault, message):
    trigger_path.touch()
    process = cluster.run_process(cluster.program, *command, "--json", fault, trigger_path)
    process.assert_exit_code(1)
    assert process.read_stderr().count(message) == 1
    document = json.loads(process.read_stdout())
    assert document["state"] == "failed" and message in document["error"]


@pytest.mark.parametrize(
    "fault, cause",
    [("segfault", "SIGSEGV"), ("overflow", "SIGSEGV"), ("abort", "SIGABRT"), ("exit", "exit()")],
)
def test_task_that_crashes_its_nodes_fails_the_job_until_restart(cluster, trigger_path, fault, cause):
    nodes = cluster.start_nodes(7, fault, trigger_path)
    cluster.wait_for_members(nodes)
    get_non_voters(cluster, nodes)
    trigger_path.touch()
    error = cluster.wait_for_result()["error"]
    assert "task_crashed" in error and cause in error
    assert all(node.wait_for_exit() != 0 for node in nodes)
    assert sum(len(node.read_events("task_crashed")) for node in nodes) == 3
    trigger_path.unlink()
    trigger_path.mkdir()
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.start_node().assert_exit_code(0)
    assert cluster.read_result()["result"] == FAULTY_LEAF_COUNT


def test_task_crashes_count_across_runs(cluster, trigger_path):
    trigger_path.touch()
    for _ in range(2):
        cluster.start_node("abort", trigger_path).assert_exit_code(-signal.SIGABRT)
    cluster.start_node().assert_exit_code(1)
    assert "task_crashed" in cluster.read_result()["error"]


def test_report_that_outlasts_the_lease_evicts_no_node(cluster, trigger_path):
    nodes = cluster.start_nodes(3, "slow_report", trigger_path)
    cluster.wait_for_members(nodes)
    trigger_path.mkdir()
    assert cluster.wait_for_result()["result"] == FAULTY_LEAF_COUNT
    assert cluster.list_evicted_nodes() == []
