"""The subcommands of a search program, and the `lifeline` tool."""

import contextlib
import fcntl
import json
import os
import pty
import shlex
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from processes import BIN_DIRECTORY, read_events, wait_until
from trees import SMALL_TREE, T1

LONG_JOB = SMALL_TREE.get_timed_arguments(600, 8)


def write_file(cluster, name, text):
    path = cluster.directory / name
    path.write_text(text)
    return path


def start_launcher(cluster, node_count, *arguments, schedule=""):
    options = ["--nodes", node_count, "--workers", 2, "--schedule", write_file(cluster, "schedule", schedule)]
    return cluster.start_launcher("--json", *options, *arguments)


def wait_for_node_count(cluster, node_count):
    return cluster.wait_for_status(
        lambda status: sum(node["task_count"] > 0 for node in status["nodes"]) == node_count,
        f"{node_count} working nodes",
    )


def assert_exact_output(process, tree=SMALL_TREE):
    process.assert_exit_code(0)
    document = json.loads(process.read_stdout())
    assert (document["state"], document["result"]) == ("finished", tree.get_result())
    return document


def read_process_log(job_directory, event_name):
    return [event for event in read_events(job_directory / "processes.jsonl") if event["event"] == event_name]


@pytest.mark.parametrize("command", [["sequential"], ["run"], ["run", "--nodes", 5, "--workers", 2]])
def test_result_is_printed_once_and_no_directory_remains(cluster, monkeypatch, command):
    temporary_directory = cluster.directory / "tmp"
    temporary_directory.mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    assert_exact_output(cluster.run_process(cluster.program, *command, "--json", *T1.get_arguments()), T1)
    process = cluster.run_process(cluster.program, *command, *T1.get_arguments())
    assert process.read_stdout() == "".join(f"{name}: {value}\n" for name, value in T1.get_result().items())
    assert process.read_stderr() == ""
    assert list(temporary_directory.iterdir()) == []


@pytest.mark.parametrize(
    "command, expected_text",
    [
        ("lifeline-uts", "subcommand"),
        ("lifeline-uts walk", "walk"),
        ("lifeline-uts sequential --nodes 2", "--nodes"),
        ("lifeline-uts sequential -d x", "-d"),
        ("lifeline-uts run --nodes 0", "--nodes"),
        ("lifeline-uts run --nodes 1e3", "--nodes"),
        ("lifeline-uts run --workers -1", "--workers"),
        ("lifeline-uts run --workers 0", "--workers"),
        ("lifeline-uts run --replicas 0", "--replicas"),
        ("lifeline-uts run --lease-ms nan", "--lease-ms"),
        ("lifeline-uts run --listen 7000", "--listen"),
        ("lifeline-uts run --nodes 3 --listen 127.0.0.1:65535", "--listen"),
        ("lifeline-uts run --schedule absent", "--schedule"),
        ("lifeline-uts run --schedule text", "--schedule: line 1"),
        ("lifeline-uts run --schedule /dev/zero", "--schedule"),
        ("lifeline-uts run --event-log absent/log", "--event-log"),
        ("lifeline-uts run --process-log absent/log", "--process-log"),
        ("lifeline-uts run --job-dir text", "--job-dir"),
        ("lifeline-uts run --job-dir text --tree T1", "--job-dir"),
        ("lifeline-uts run --hosts 127.0.0.1", "--hosts"),
        ("lifeline-uts run --hosts ::1 --machine-index 1 --start-time 0 --token-file text", "index: 1"),
        ("lifeline-uts node --tree T1", "--job-dir"),
        ("lifeline-uts node --job-dir job --tree T9", "--tree"),
        ("lifeline-uts node --job-dir job --advertise 127.0.0.1:80 --tree T1", "--advertise"),
        ("lifeline-uts node --job-dir job --seed 127.0.0.1:1", "--token-file"),
        ("lifeline-uts node --job-dir job --seed nowhere --token-file text", "--seed"),
        ("lifeline-uts node --job-dir job --token-file /dev/null", "--token-file"),
        ("lifeline status", "--job-dir"),
        ("lifeline status --job-dir absent", "--job-dir"),
        ("lifeline wait --job-dir text", "--job-dir"),
        ("lifeline leave --job-dir .", "ID"),
        ("lifeline leave --job-dir . 1 x", "'x'"),
    ],
)
def test_bad_argument_is_named(cluster, command, expected_text):
    write_file(cluster, "text", "some text that is long enough for a token\n")
    process = cluster.run_process(*command.split())
    process.assert_exit_code(2)
    assert expected_text in process.read_stderr()
    assert process.read_stdout() == ""


def test_occupied_port_is_named_and_leaves_the_directory_usable(cluster):
    with socket.create_server(("127.0.0.1", 0)) as server:
        node = cluster.start_node("--listen", f"127.0.0.1:{server.getsockname()[1]}", *T1.get_arguments())
        node.assert_exit_code(2)
    assert "--listen" in node.read_stderr()
    assert_exact_output(cluster.start_node("--json"), T1)


def test_defaults_come_from_the_affinity_mask_and_from_slurm(cluster, monkeypatch):
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR", "core.rack7.node12")
    cpus = sorted(os.sched_getaffinity(0))[:2]
    command = ["-c", ",".join(map(str, cpus)), BIN_DIRECTORY / cluster.program, "node"]
    cluster.start_process(shutil.which("taskset"), *command, "--job-dir", cluster.job_directory, *LONG_JOB)
    [node] = wait_for_node_count(cluster, 1)["nodes"]
    assert (node["worker_count"], node["failure_domain"]) == (len(cpus), "core.rack7")
    cluster.kill_processes()


@pytest.mark.sanitizer
def test_launcher_applies_and_records_the_schedule(cluster):
    schedule = "0.5s join 2\n1s leave oldest\n2s crash coordinator\n2.5s pause newest for=0.2s\n1h join 1\n"
    launcher = start_launcher(cluster, 4, *SMALL_TREE.get_timed_arguments(5, 12), schedule=schedule)
    assert assert_exact_output(launcher)["statistics"]["run_count"] == 1
    assert launcher.read_stderr() == ""
    names = ("start", "leave", "crash", "pause", "resume", "exit")
    events = {name: read_process_log(cluster.job_directory, name) for name in names}
    assert [len(events[name]) for name in names] == [6, 1, 1, 1, 1, 6]
    exit_codes = {event["instance"]: event.get("exit_code") for event in events["exit"]}
    assert exit_codes == {**dict.fromkeys(range(6), 0), events["crash"][0]["instance"]: None}


def test_slow_role_query_does_not_shorten_a_later_pause(cluster):
    """The query waits for 1 s or more, because a paused member does not answer."""
    schedule = "1s pause oldest for=1h\n1.1s crash coordinator\n1.2s pause newest for=0.8s\n"
    start_launcher(cluster, 5, "--lease-ms", 600_000, *LONG_JOB, schedule=schedule)
    [resume] = wait_until(lambda: read_process_log(cluster.job_directory, "resume"), "the end of the pause")
    pause = read_process_log(cluster.job_directory, "pause")[-1]
    assert (resume["unix_time_ns"] - pause["unix_time_ns"]) / 1e9 > 0.2
    cluster.kill_processes()


def test_launcher_does_not_wait_for_a_later_join_after_a_suspension(cluster):
    launcher = start_launcher(cluster, 2, *LONG_JOB, schedule="1h join 1\n")
    os.kill(wait_for_node_count(cluster, 2)["nodes"][0]["pid"], signal.SIGINT)
    launcher.assert_exit_code(75)
    assert "the job is suspended" in launcher.read_stderr()


def test_launcher_awaits_a_later_join_after_a_failed_leave_and_a_crash_of_all_nodes(cluster, search):
    search.task_count = 100
    options = ["--lease-ms", 600_000, "--leave-timeout-ms", 200, *search.get_arguments()]
    launcher = start_launcher(cluster, 3, *options, schedule="1h join 1\n")
    status = cluster.wait_for_status(lambda status: status["tolerated_crash_count"] == 1, "three members")
    *paused_pids, leaver_pid = [node["pid"] for node in status["nodes"]]
    for pid in paused_pids:
        os.kill(pid, signal.SIGSTOP)
    os.kill(leaver_pid, signal.SIGTERM)
    wait_until(lambda: read_process_log(cluster.job_directory, "exit"), "the exit of the leaver")
    for pid in paused_pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: launcher.read_stderr().count("was ended by signal 9") == 2, "both reports of a death")
    search.release_final_task()
    cluster.start_node("--recovery-timeout-s", 1).assert_exit_code(0)
    assert_exact_output(launcher, search)


def test_launcher_runs_a_later_join_after_its_last_node_has_missed_the_leave_timeout(cluster, search):
    nodes = search.start_job(2, "--lease-ms", 600_000)
    schedule = "3s leave 1 notice=1h\n5s join 1\n"
    launcher = start_launcher(cluster, 1, "--leave-timeout-ms", 200, schedule=schedule)
    cluster.wait_for_status(
        lambda status: len(status["nodes"]) == 3 or read_process_log(cluster.job_directory, "leave"),
        "the join of the launcher's node",
    )
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    wait_until(lambda: read_process_log(cluster.job_directory, "exit"), "the exit of the leaver")
    cluster.signal_nodes(nodes, signal.SIGCONT)
    wait_until(
        lambda: not launcher.is_running() or len(read_process_log(cluster.job_directory, "start")) == 2,
        "the later join",
    )
    search.accelerate()
    search.release_final_task()
    assert_exact_output(launcher, search)


def test_launcher_does_not_wait_for_a_later_join_if_its_nodes_cannot_join(cluster, search):
    cluster.signal_nodes(search.start_job(1), signal.SIGSTOP)
    options = ["--join-timeout-s", 1, "--recovery-timeout-s", 600]
    launcher = start_launcher(cluster, 1, *options, schedule="1h join 1\n")
    launcher.assert_exit_code(1)
    assert "no node remains" in launcher.read_stderr()
    cluster.kill_processes()


@pytest.mark.parametrize("action, option", [("crash", ""), ("pause", "for=1h")])
def test_launcher_without_a_running_node_reports_the_result_of_another_node(cluster, search, action, option):
    search.task_count = 100
    schedule = f"0.5s {action} all {option}\n1h join 1\n"
    launcher = start_launcher(cluster, 1, *search.get_arguments(), schedule=schedule)
    wait_until(lambda: read_process_log(cluster.job_directory, action), f"the {action} of the node")
    search.release_final_task()
    cluster.start_node("--recovery-timeout-s", 1).assert_exit_code(0)
    assert_exact_output(launcher, search)


def test_launcher_pins_nodes_to_distinct_cpus(cluster):
    cpus = sorted(os.sched_getaffinity(0))
    start_launcher(cluster, 2, "--pin", "--workers", 1, *LONG_JOB)
    masks = [os.sched_getaffinity(node["pid"]) for node in wait_for_node_count(cluster, 2)["nodes"]]
    assert sorted(masks, key=min) == [{cpus[0]}, {cpus[1 % len(cpus)]}]
    cluster.kill_processes()


def test_killed_launcher_leaves_no_process(cluster):
    launcher = start_launcher(cluster, 4, *LONG_JOB)
    os.kill(wait_for_node_count(cluster, 4)["nodes"][0]["pid"], signal.SIGSTOP)
    launcher.send_signal(signal.SIGKILL)
    cluster.assert_no_process_left()


def test_launcher_reports_nodes_that_die(cluster):
    launcher = start_launcher(cluster, 2, *LONG_JOB)
    pids = [node["pid"] for node in wait_for_node_count(cluster, 2)["nodes"]]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    launcher.assert_exit_code(1)
    assert all(f"node process {pid}" in launcher.read_stderr() for pid in pids)


@pytest.mark.parametrize("send_signal", [os.kill, os.killpg])
def test_interrupt_suspends_and_prints_the_command_that_resumes(cluster, send_signal):
    cluster.job_directory = cluster.directory / "it's a $job"
    launcher = start_launcher(cluster, 3, *SMALL_TREE.get_timed_arguments(3, 6))
    wait_for_node_count(cluster, 3)
    send_signal(launcher.pid, signal.SIGINT)
    launcher.assert_exit_code(75)
    assert cluster.get_status()["state"] == "suspended"
    cluster.run_tool("wait").assert_exit_code(75)
    resumed = cluster.start_process(*shlex.split(launcher.read_stderr().splitlines()[-1]), "--json")
    assert assert_exact_output(resumed)["statistics"]["run_count"] == 2


def test_progress_line_appears_on_a_terminal(cluster):
    controller, terminal = pty.openpty()
    command = [BIN_DIRECTORY / cluster.program, "run", "--nodes=2", "--workers=1"]
    command += SMALL_TREE.get_timed_arguments(3, 2)
    with subprocess.Popen(command, stdout=terminal, stderr=terminal):
        os.close(terminal)
        output = b""
        with contextlib.suppress(OSError):
            while True:
                output += os.read(controller, 4096)
    os.close(controller)
    assert b"2 nodes" in output and b"tasks/s" in output
    assert output.split(b"\x1b[K")[-1].lstrip().startswith(b"task_count: 63914")


def test_blocked_event_log_delays_neither_the_job_nor_the_exit(cluster):
    fifo_path = cluster.directory / "fifo"
    os.mkfifo(fifo_path)
    with open(fifo_path, "r+b", buffering=0) as fifo:
        fifo.write(b"x" * fcntl.fcntl(fifo, fcntl.F_GETPIPE_SZ))
        assert_exact_output(start_launcher(cluster, 3, "--event-log", fifo_path, *T1.get_arguments()), T1)
    assert [event["exit_code"] for event in read_process_log(cluster.job_directory, "exit")] == [0, 0, 0]


def test_elapsed_time_omits_the_wait_for_the_start_time(cluster):
    start_time = time.time() + 2
    launcher = start_launcher(cluster, 1, "--start-time", start_time, *T1.get_arguments())
    document = assert_exact_output(launcher, T1)
    assert 0 < document["statistics"]["elapsed_seconds"] <= time.time() - start_time


def test_launchers_on_several_machines_share_one_schedule(cluster):
    """Each loopback address stands for a machine. All initial nodes leave, and one machine never has one."""
    hosts = [f"127.0.0.{index}" for index in range(2, 7)]
    schedule = write_file(cluster, "schedule", "1s join 2\n2s leave 2 oldest\n3s join 1\n")
    options = ["--nodes", 2, "--workers", 1, "--schedule", schedule, "--hosts", ",".join(hosts), "--json"]
    options += ["--token-file", write_file(cluster, "token", "secret" * 6), "--start-time", time.time() + 0.5]
    options += SMALL_TREE.get_timed_arguments(4, 4)
    with socket.create_server(("127.0.0.1", 0)) as port_reservation:
        for index, host in enumerate(hosts):
            machine = ["--machine-index", index, "--listen", f"{host}:{port_reservation.getsockname()[1]}"]
            cluster.start_process(cluster.program, "run", *options, *machine, "--job-dir", host)
        for launcher in cluster.processes:
            assert_exact_output(launcher)
    exits = [read_process_log(Path(cluster.directory, host), "exit") for host in hosts]
    instances = [{event["instance"] for event in events} for events in exits]
    assert instances == [{None, 0, 4}, {1}, {2}, {3}, set()]  # The storage node is no instance.
    assert all(event["exit_code"] == 0 for events in exits for event in events)


@pytest.mark.sanitizer
def test_status_describes_the_members(cluster):
    nodes = cluster.start_busy_nodes(5, *LONG_JOB)
    status = cluster.wait_for_status(
        lambda status: status["tolerated_crash_count"] == 2 and status["task_count"] > 0, "full replication"
    )
    members = status["nodes"]
    ids = {node.get_node_id() for node in nodes}
    assert {member["id"] for member in members} == ids
    assert sum(member["is_coordinator"] for member in members) == 1
    assert sum(member["task_count"] for member in cluster.get_status()["nodes"]) >= status["task_count"]
    for member in members:
        assert (member["state"], member["worker_count"], member["object_count"]) == ("active", 2, 0)
        assert member["address"] == cluster.get_node(member).wait_for_event("listening")["detail"]
        for field in ("backup_neighbors", "lifelines"):
            assert member[field] and set(member[field]) <= ids - {member["id"]}
    text = cluster.run_tool("status").read_stdout()
    assert "tolerates 2 simultaneous crashes" in text and all(member["address"] in text for member in members)
    cluster.kill_processes()


def test_status_marks_a_member_that_does_not_answer(cluster):
    nodes = cluster.start_busy_nodes(3, "--lease-ms", 600_000, *LONG_JOB)
    cluster.signal_nodes(nodes[:1], signal.SIGSTOP)
    states = {member["pid"]: member["state"] for member in cluster.get_status()["nodes"]}
    assert [states[node.pid] for node in nodes] == ["unreachable", "active", "active"]
    cluster.kill_processes()


def test_tool_fails_if_no_member_answers(cluster):
    cluster.signal_nodes(cluster.start_busy_nodes(1, *LONG_JOB), signal.SIGKILL)
    for command in ("status", "wait"):
        process = cluster.run_tool(command, "--timeout-s", 0.3)
        process.assert_exit_code(1)
        assert "no member of the job answers" in process.read_stderr()


@pytest.mark.sanitizer
def test_wait_and_watch_outlive_their_seed(cluster, search):
    search.task_count = 1_000_000
    [founder] = cluster.start_busy_nodes(1, *search.get_arguments())
    address = founder.wait_for_event("listening")["detail"]
    seed = ["--seed", address, "--token-file", cluster.job_directory / "token"]
    waiters = [cluster.start_process("lifeline", "wait", *options) for options in (seed, ["--job-dir=job"])]
    watcher = cluster.start_process("lifeline", "status", "--watch", "--json", "--interval-s", 0.1, *seed)
    wait_until(lambda: watcher.read_stdout().count("\n") > 3, "the first lines of --watch")
    old_nodes = [founder]
    for _ in range(2):
        new_nodes = cluster.start_busy_nodes(2)
        cluster.run_tool("leave", *(node.get_node_id() for node in old_nodes)).assert_exit_code(0)
        assert {member["pid"] for member in cluster.get_status()["nodes"]} == {node.pid for node in new_nodes}
        old_nodes = new_nodes
    search.finish_job()
    for waiter in waiters:
        assert_exact_output(waiter, search)
    watcher.assert_exit_code(0)
    statuses = [json.loads(line) for line in watcher.read_stdout().splitlines()]
    task_counts = [status["task_count"] for status in statuses]
    assert task_counts == sorted(task_counts)
    assert (statuses[-1]["state"], task_counts[-1]) == ("finished", search.task_count)


def test_leave_refuses_an_unknown_id_and_removes_no_node(cluster):
    nodes = cluster.start_busy_nodes(2, *LONG_JOB)
    process = cluster.run_tool("leave", nodes[0].get_node_id(), 99)
    process.assert_exit_code(2)
    assert "99" in process.read_stderr()
    assert [member["state"] for member in cluster.wait_for_members(nodes)["nodes"]] == ["active", "active"]
    cluster.kill_processes()


@pytest.mark.parametrize("is_suspended", [False, True])
def test_cancel_ends_the_job_without_waiting_for_tasks(cluster, is_suspended):
    nodes = cluster.start_nodes(3, *SMALL_TREE.get_arguments(), "--task-duration-us", 10_000_000)
    cluster.wait_for_members(nodes)
    if is_suspended:
        cluster.signal_nodes(nodes[:1], signal.SIGINT)
        wait_until(lambda: not any(node.is_running() for node in nodes), "the suspension")
    cluster.run_tool("cancel").assert_exit_code(0)
    assert cluster.read_result()["state"] == "cancelled"
    for node in nodes:
        node.assert_exit_code(75 if is_suspended else 1, timeout_s=5)
    waiter = cluster.run_tool("wait")
    waiter.assert_exit_code(1)
    assert json.loads(waiter.read_stdout())["state"] == "cancelled"
    cluster.start_node().assert_exit_code(1)


def test_tool_reports_the_latest_version_of_the_changelog(cluster):
    changelog = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
    version = next(line.split()[1] for line in changelog.splitlines() if line.startswith("## "))
    assert cluster.run_process("lifeline", "--version").read_stdout() == f"lifeline {version}\n"
