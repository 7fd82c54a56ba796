"""A reclaim that signals the child processes of tasks costs only time, and leaves none of them running."""

import contextlib
import os
import signal
import time

import pytest

from processes import BIN_DIRECTORY, wait_until

PROGRAM = "lifeline-long-task-search"
LEAF_COUNT = 8


@pytest.fixture(name="log_path")
def select_program(cluster):
    cluster.program = PROGRAM
    return cluster.directory / "leaves"


def wait_for_children(process, child_count=2):
    """Return the descendants of `process`, once `child_count` of them are `sleep`."""

    def list_descendants():
        pids = [pid for pid in process.list_session_pids() if pid != process.pid]
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            names = [open(f"/proc/{pid}/comm").read() for pid in pids]
            return pids if names.count("sleep\n") >= child_count else None

    return wait_until(list_descendants, f"{child_count} child processes of {process}")


def signal_processes(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


@pytest.mark.parametrize(
    "mode, signal_number, delay_s",
    [
        ("count", signal.SIGTERM, 0),
        ("throw", signal.SIGTERM, 0),
        ("count", signal.SIGKILL, 0.5),
        *[(mode, signal.SIGTERM, 0.5) for mode in ["count", "throw", "exit", "table", "propose"]],
    ],
)
def test_reclaim_of_all_processes_costs_only_time(cluster, log_path, mode, signal_number, delay_s):
    nodes = cluster.start_nodes(3, mode, LEAF_COUNT, 1500, log_path)
    cluster.wait_for_stable_members(nodes)
    leaver = nodes[-1]
    pids = wait_for_children(leaver)
    if delay_s > 0:
        signal_processes(pids, signal_number)
        time.sleep(delay_s)
    os.killpg(leaver.pid, signal_number)
    leaver.assert_exit_code(0 if signal_number == signal.SIGTERM else -signal_number)
    assert cluster.wait_for_result()["result"] == LEAF_COUNT
    assert not list(cluster.job_directory.glob("run-*/crash-*"))


@pytest.mark.parametrize("mode, error", [("throw", "the child process failed"), ("exit", "exit()")])
def test_failure_of_a_child_without_a_notice_is_reported(cluster, log_path, mode, error):
    node = cluster.start_node(mode, 2, 60_000, log_path)
    signal_processes(wait_for_children(node)[:2], signal.SIGKILL)
    node.assert_exit_code(1)
    assert error in node.read_stderr()
    assert node.list_session_pids() == []


def test_interrupt_of_the_process_group_suspends_without_the_killed_children(cluster, log_path):
    launcher = cluster.start_launcher("--nodes", 2, "--workers", 2, "count", 4, 2000, log_path)
    wait_for_children(launcher)
    os.killpg(launcher.pid, signal.SIGINT)
    launcher.assert_exit_code(75, timeout_s=20)
    cluster.start_launcher("--workers", 4).assert_exit_code(0)
    assert cluster.read_result()["result"] == 4


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGUSR2])
def test_node_that_alone_gets_a_signal_leaves_no_child(cluster, log_path, signal_number):
    other_node = cluster.start_node("table", 2, 600_000, log_path, worker_count=0)
    other_node.wait_for_event("founded")
    node = cluster.start_node()
    wait_for_children(node)
    cluster.wait_for_members([node, other_node])
    node.send_signal(signal_number)
    node.wait_for_exit(timeout_s=4)
    assert node.list_session_pids() == []
    cluster.run_tool("cancel")
    other_node.assert_exit_code(1)


def test_launcher_ends_the_children_of_a_killed_node(cluster, log_path):
    launcher = cluster.start_launcher("--workers", 2, "count", 2, 600_000, log_path)
    wait_for_children(launcher)
    os.kill(int(log_path.read_text().split()[0]), signal.SIGKILL)
    launcher.assert_exit_code(1)
    assert launcher.list_session_pids() == []


def test_inherited_child_neither_delays_the_result_nor_is_killed(cluster, log_path):
    command = [BIN_DIRECTORY / PROGRAM, "node", "--job-dir", cluster.job_directory, "--listen", "127.0.0.1:0"]
    command += ["sleep", 1, 1, log_path]
    node = cluster.run_process("/bin/sh", "-c", 'sleep 600 & exec "$@"', "sh", *command)
    node.assert_exit_code(0)
    assert cluster.read_result()["statistics"]["elapsed_seconds"] < 1
    assert len(node.list_session_pids()) == 1
    cluster.kill_processes()


@pytest.mark.parametrize(
    "arguments, command_prefix",
    [
        (["report"], []),
        (["throwing-report"], []),
        (["set-up"], []),
        (["task", "--ignore-sigchld"], []),
        (["task"], ["env", "--ignore-signal=CHLD"]),
    ],
)
def test_output_of_a_child_that_ends_before_the_notice_does_not_count(cluster, arguments, command_prefix):
    """The first child gives no output, and its node gets the notice 0.2 s later. Later children work."""
    cluster.program = "child-output-search"
    cluster.command_prefix = command_prefix
    command = "mkdir first || exec echo 1; echo $PPID > first/pid.new; mv first/pid.new first/pid"
    founder = cluster.start_node(*arguments, command, worker_count=0)
    cluster.wait_for_stable_members([founder, *cluster.start_nodes(2, worker_count=0)])
    cluster.start_node(worker_count=1)
    pid_path = cluster.directory / "first" / "pid"
    wait_until(pid_path.exists, "the first child process")
    time.sleep(0.2)
    cluster.signal_nodes([cluster.get_node({"pid": int(pid_path.read_text())})], signal.SIGTERM)
    cluster.start_node(worker_count=1)
    document = cluster.wait_for_result()
    assert (document["state"], document["result"]) == ("finished", 1)


@pytest.mark.parametrize("mode", ["count", "throw", "table", "propose"])
def test_interrupt_that_cannot_save_repeats_the_tasks_of_killed_children(cluster, log_path, mode):
    _, member = cluster.start_job_without_directory(mode, 4, 1500, log_path, worker_count=2)
    wait_for_children(member)
    os.killpg(member.pid, signal.SIGINT)
    assert cluster.wait_for_result()["result"] == 4


@pytest.mark.parametrize("mode", ["report", "throwing-report"])
def test_interrupt_that_cannot_save_repeats_the_report_of_a_killed_child(cluster, mode):
    cluster.program = "child-output-search"
    command = "mkdir once || exec echo 1; sleep 600"
    coordinator, _ = cluster.start_job_without_directory(mode, command, worker_count=2)
    wait_for_children(coordinator, 1)
    os.killpg(coordinator.pid, signal.SIGINT)
    document = cluster.wait_for_result()
    assert (document["state"], document["result"]) == ("finished", 1)
