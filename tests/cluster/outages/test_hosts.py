"""`run --hosts`, in which each loopback address stands for a machine."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time

import pytest

from processes import BIN_DIRECTORY, wait_until
from trees import SMALL_TREE, T1

HOSTS = [f"127.0.0.{index}" for index in range(2, 15)]


@pytest.fixture(name="start_launcher")
def create_launcher_factory(cluster):
    (cluster.directory / "token").write_text("secret" * 6)
    with socket.create_server(("127.0.0.1", 0)) as port_reservation:

        def start_launcher(job_name, host_count, index, start_time, *arguments):
            options = ["--hosts", ",".join(HOSTS[:host_count]), "--machine-index", index, "--workers", 1]
            options += ["--listen", f"{HOSTS[index]}:{port_reservation.getsockname()[1]}", "--json"]
            options += ["--token-file", "token", "--start-time", start_time]
            options += ["--job-dir", f"{job_name}{index}"]
            return cluster.start_process(cluster.program, "run", *options, *arguments)

        yield start_launcher


def assert_result(launchers, expected_result):
    for launcher in launchers:
        launcher.assert_exit_code(0)
        assert json.loads(launcher.read_stdout())["result"] == expected_result


def test_every_launcher_prints_the_result_of_a_job_that_ends_at_once(start_launcher):
    start_time = time.time() + 1
    arguments = ["--nodes", 3, *SMALL_TREE.get_arguments()]
    # The founder's launcher starts last, so that no other one is late by more than it waits.
    indices = reversed(range(len(HOSTS)))
    launchers = [start_launcher("a", len(HOSTS), index, start_time, *arguments) for index in indices]
    assert_result(launchers, SMALL_TREE.get_result())


def test_launcher_without_nodes_leaves_the_first_machine_to_the_initial_nodes(cluster):
    (cluster.directory / "token").write_text("secret" * 6)
    hosts = [f"127.0.{1 + index // 200}.{1 + index % 200}" for index in range(400)]
    with socket.create_server((hosts[0], 0)) as first_machine:
        start_time = time.time()
        options = ["--hosts", ",".join(hosts), "--machine-index", 399, "--nodes", 350, "--job-dir", "job"]
        options += ["--listen", f"{hosts[399]}:{first_machine.getsockname()[1]}", "--token-file", "token"]
        options += ["--start-time", start_time, *T1.get_arguments()]
        launcher = cluster.start_process(cluster.program, "run", *options)
        first_machine.settimeout(30)
        first_machine.accept()[0].close()
        assert time.time() > start_time + 1.9
    launcher.send_signal(signal.SIGTERM)
    launcher.wait_for_exit()


@pytest.mark.parametrize("node_count", [1, 2])
def test_launcher_that_has_missed_its_job_does_not_report_the_next(start_launcher, node_count):
    start_time = time.time()
    options = ["--nodes", node_count, "--join-timeout-s", 4]
    late_launcher = start_launcher("a", 2, 1, start_time, *options, *T1.get_arguments())
    next_launcher = start_launcher("b", 2, 0, start_time, *SMALL_TREE.get_timed_arguments(1.5, 1))
    late_launcher.assert_exit_code(1)
    assert late_launcher.read_stdout() == ""
    assert_result([next_launcher], SMALL_TREE.get_result())


def test_node_in_an_occupied_slot_is_found_at_the_port_of_that_slot(cluster, start_launcher):
    """The leaver is inside a task when its successor starts, which is the only seed of the last node."""
    cluster.program = "lifeline-long-task-search"
    (cluster.directory / "schedule").write_text("2s leave 1 oldest\n2.2s join 1\n7s join 1\n")
    start_time = time.time() + 0.5
    arguments = ["--schedule", "schedule", "--event-log", "events", "sleep", 5, 4000, "leaves"]
    assert_result([start_launcher("a", 2, index, start_time, *arguments) for index in range(2)], 5)
    events = [json.loads(line) for line in (cluster.directory / "events").read_text().splitlines()]
    assert len({event["pid"] for event in events if event["event"] in ("founded", "joined")}) == 4


def test_launcher_whose_node_is_killed_prints_the_result(cluster, search, start_launcher):
    cluster.job_directory = cluster.directory / "a0"
    start_time = time.time()
    arguments = ["--nodes", 3, *search.get_arguments()]
    launchers = [start_launcher("a", 3, index, start_time, *arguments) for index in range(3)]
    status = cluster.wait_for_status(
        lambda status: status["tolerated_crash_count"] == 1 and len(status["nodes"]) == 4, "four members"
    )
    [pid] = [member["pid"] for member in status["nodes"] if member["address"].startswith(f"{HOSTS[2]}:")]
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: "was ended by signal 9" in launchers[2].read_stderr(), "the report of the death")
    search.accelerate()
    search.release_final_task()
    assert_result(launchers, search.get_result())


def test_launcher_prints_the_result_in_the_directory_of_an_earlier_founder(cluster, start_launcher):
    cluster.program = "object-host"
    arguments = ["--stop-file", cluster.directory / "stop"]
    earlier_founder = cluster.start_node("--job-dir", "a1", *arguments)
    earlier_founder.wait_for_event("first_task")
    earlier_founder.kill_session()
    start_time = time.time()
    launchers = [start_launcher("a", 2, index, start_time, "--nodes", 2, *arguments) for index in range(2)]
    cluster.job_directory = cluster.directory / "a0"
    cluster.wait_for_status(lambda status: len(status["nodes"]) == 3, "three members")
    (cluster.directory / "stop").touch()
    assert [launcher.wait_for_exit() for launcher in launchers] == [0, 0]


def test_launchers_report_a_cancellation_until_a_restart_takes_it_back(cluster, start_launcher):
    def start_launchers(start_delay_s=0):
        arguments = [time.time() + start_delay_s, "--nodes", 2, "--stop-file", cluster.directory / "stop"]
        return [start_launcher("a", 2, index, *arguments) for index in range(2)]

    def assert_cancelled(launchers):
        for launcher in launchers:
            launcher.assert_exit_code(1, timeout_s=30)
            assert json.loads(launcher.read_stdout())["state"] == "cancelled"

    cluster.program, cluster.job_directory = "object-host", cluster.directory / "a0"
    launchers = start_launchers()
    cluster.wait_for_status(lambda status: len(status["nodes"]) == 3, "three members")
    cluster.run_tool("cancel").assert_exit_code(0)
    assert_cancelled(launchers)
    assert_cancelled(start_launchers(start_delay_s=6))
    cluster.run_tool("restart").assert_exit_code(0)
    launchers = start_launchers()
    cluster.wait_for_status(lambda status: len(status["nodes"]) == 3, "three members after the restart")
    (cluster.directory / "stop").touch()
    assert [launcher.wait_for_exit() for launcher in launchers] == [0, 0]


def test_launcher_without_nodes_prints_a_result_that_it_cannot_store(cluster, start_launcher):
    """The loss of its directory stands for a full disk, and needs no privilege."""
    arguments = [time.time(), "--nodes", 1, *SMALL_TREE.get_arguments()]
    launcher = start_launcher("a", 2, 1, *arguments)
    wait_until((cluster.directory / "a1/processes.jsonl").exists, "the start of the schedule")
    shutil.rmtree(cluster.directory / "a1")
    assert_result([start_launcher("a", 2, 0, *arguments)], SMALL_TREE.get_result())
    launcher.assert_exit_code(1)
    assert json.loads(launcher.read_stdout())["result"] == SMALL_TREE.get_result()


def test_killed_job_resumes_with_the_updates_of_its_clients(cluster, start_launcher, start_client):
    """The schedule ends the first machine's only node with workers."""
    cluster.program, cluster.job_directory = "object-host", cluster.directory / "a0"
    (cluster.directory / "schedule").write_text("0.5s crash 1 oldest\n")
    arguments = ["--nodes", 4, "--schedule", "schedule", "--stop-file", cluster.directory / "stop"]

    def start_launchers():
        start_time = time.time()
        launchers = [start_launcher("a", 4, index, start_time, *arguments) for index in range(4)]
        wait_until(lambda: count_crashes() == len(cluster.processes) // 4, "the crash")
        cluster.wait_for_status(lambda status: len(status["nodes"]) == 4, "the storage node and three more")
        return launchers

    def count_crashes():
        path = cluster.job_directory / "processes.jsonl"
        return path.read_text().count('"crash"') if path.exists() else 0

    start_launchers()
    client = start_client()
    for index in range(20):
        client.run_operation("create", f"x/{index}", value=index)
    cluster.kill_processes()
    launchers = start_launchers()
    client = start_client()
    assert [client.run_operation("read", f"x/{index}") for index in range(20)] == list(range(20))
    (cluster.directory / "stop").touch()
    assert [launcher.wait_for_exit() for launcher in launchers] == [0] * 4


def test_killed_storage_node_starts_again(cluster, search, start_launcher):
    cluster.job_directory = cluster.directory / "a0"
    arguments = [time.time(), "--nodes", 3, *search.get_arguments()]
    launchers = [start_launcher("a", 3, index, *arguments) for index in range(3)]

    def wait_for_storage_node(previous_pid):
        def list_pids(status):
            return [member["pid"] for member in status["nodes"] if member["worker_count"] == 0]

        status = cluster.wait_for_status(
            lambda status: len(status["nodes"]) == 4
            and status["tolerated_crash_count"] == 1
            and list_pids(status) != [previous_pid],
            "a new storage node",
        )
        return list_pids(status)[0]

    pid = wait_for_storage_node(None)
    os.kill(pid, signal.SIGKILL)
    wait_for_storage_node(pid)
    search.accelerate()
    search.release_final_task()
    assert_result(launchers, search.get_result())


def test_job_whose_schedule_ends_without_nodes_is_saved(cluster, search, start_launcher):
    (cluster.directory / "schedule").write_text("2s leave 2 oldest\n")
    options = ["--nodes", 2, "--leave-timeout-ms", 2000, "--join-timeout-s", 3, *search.get_arguments()]
    arguments = [time.time(), "--schedule", "schedule", *options]
    launchers = [start_launcher("a", 2, index, *arguments) for index in range(2)]
    launchers[0].assert_exit_code(75)
    assert "completed tasks" in launchers[0].read_stderr()
    launchers[1].wait_for_exit()
    search.accelerate()
    search.release_final_task()
    start_time = time.time()
    launchers = [start_launcher("a", 2, index, start_time, *options) for index in range(2)]
    assert_result(launchers, search.get_result())


def test_first_launcher_prints_the_incumbent_at_the_time_limit(cluster, start_launcher):
    cluster.program = "lifeline-slow-bound-search"
    arguments = ["--nodes", 2, "--checkpoint-interval-ms", 50, "--time-limit-s", 3]
    start_time = time.time()
    launchers = [start_launcher("a", 2, index, start_time, *arguments) for index in range(2)]
    for launcher in launchers:
        launcher.assert_exit_code(75)
    status = json.loads(launchers[0].read_stdout())
    assert (status["state"], status["cause"]) == ("suspended", "--time-limit-s has expired")
    assert status["proven_bound"] <= status["incumbent"]["value"]


def test_launcher_that_starts_after_the_end_prints_the_result(start_launcher):
    arguments = [time.time(), "--nodes", 1, "--join-timeout-s", 300, *SMALL_TREE.get_arguments()]
    first_launcher = start_launcher("a", 2, 0, *arguments)
    wait_until(first_launcher.read_stdout, "the result")
    time.sleep(6)  # Longer than a launcher waits after a long job.
    assert_result([start_launcher("a", 2, 1, *arguments), first_launcher], SMALL_TREE.get_result())


def test_launcher_exits_after_the_join_timeout_if_a_machine_never_starts(start_launcher):
    arguments = [time.time(), "--nodes", 1, "--join-timeout-s", 8, *SMALL_TREE.get_arguments()]
    assert_result([start_launcher("a", 2, 0, *arguments)], SMALL_TREE.get_result())


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_job_resumes_with_an_accepted_build_on_every_machine(cluster, search, start_launcher, is_cancelled):
    cluster.program = shutil.copy(BIN_DIRECTORY / cluster.program, cluster.directory / "search")
    cluster.job_directory = cluster.directory / "a0"
    search.task_count = 20_000

    def start_launchers():
        arguments = [time.time(), "--nodes", 2, *search.get_arguments()]
        launchers = [start_launcher("a", 2, index, *arguments) for index in range(2)]
        wait_until(lambda: len((cluster.get_status() or {}).get("nodes", [])) == 3, "all nodes")
        return launchers

    launchers = start_launchers()
    if is_cancelled:
        cluster.run_tool("cancel").assert_exit_code(0)
    else:
        launchers[0].send_signal(signal.SIGINT)
    for launcher in launchers:
        launcher.assert_exit_code(1 if is_cancelled else 75)
    # Without its build id, the program counts as another build.
    subprocess.run(["objcopy", "--remove-section", ".note.gnu.build-id", cluster.program], check=True)
    for directory in ("a0", "a1"):
        process = cluster.run_process("lifeline", "restart", "--accept-build", "--job-dir", directory)
        process.assert_exit_code(0)
    launchers = start_launchers()
    search.accelerate()
    search.release_final_task()
    assert_result(launchers, search.get_result())


@pytest.mark.parametrize("interrupted_index", [0, 1])
def test_interrupt_of_one_launcher_ends_all(cluster, search, start_launcher, interrupted_index):
    cluster.job_directory = cluster.directory / "a0"
    arguments = [time.time(), "--nodes", 2, "--join-timeout-s", 3600, *search.get_arguments()]
    launchers = [start_launcher("a", 2, index, *arguments) for index in range(2)]
    wait_until(lambda: len((cluster.get_status() or {}).get("nodes", [])) == 3, "all nodes")
    launchers[interrupted_index].send_signal(signal.SIGINT)
    for launcher in launchers:
        launcher.assert_exit_code(75)
    assert "the job is suspended" in launchers[0].read_stderr()
