"""The exit code of a command says what has happened to the job, also when a fault overlaps the command."""

import json
import os
import resource
import shutil
import signal
import socketserver
import subprocess
import threading
import time

import pytest

from cluster import list_member_pids
from processes import BIN_DIRECTORY, DEFAULT_TIMEOUT_S, wait_until
from saved_job import Project


def suspend_job(cluster, nodes):
    nodes[0].send_signal(signal.SIGINT)
    for node in nodes:
        node.assert_exit_code(75)


def start_tool(cluster, command, *arguments):
    return cluster.start_process("lifeline", command, "--job-dir", cluster.job_directory, *arguments)


def count_sockets(process):
    """Lists the descriptors with `ls`, which skips those that close meanwhile."""
    listing = subprocess.run(["ls", "-l", f"/proc/{process.pid}/fd"], capture_output=True, text=True)
    return listing.stdout.count("socket:")


def assert_stays_cancelled(cluster):
    node = cluster.start_node()
    node.assert_exit_code(1)
    assert "was cancelled" in node.read_stderr() and not node.read_events("founded")


def test_cancel_ends_a_suspended_job_that_a_node_is_resuming(cluster, search):
    suspend_job(cluster, search.start_job(1))
    tool = start_tool(cluster, "cancel")
    time.sleep(0.3)
    node = cluster.start_node()
    tool.assert_exit_code(0)
    node.assert_exit_code(1)
    assert_stays_cancelled(cluster)


def test_job_whose_nodes_were_all_killed_is_suspended_and_can_be_cancelled(cluster, search):
    cluster.kill_nodes(search.start_job(2))
    waiter = cluster.run_tool("wait", "--timeout-s", 7)
    waiter.assert_exit_code(75)
    assert "no work is saved" in waiter.read_stderr()
    cluster.run_tool("cancel").assert_exit_code(0)
    assert_stays_cancelled(cluster)


def test_job_whose_nodes_are_paused_is_not_suspended(cluster, search):
    nodes = search.start_job(1)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    cluster.run_tool("wait", "--timeout-s", 7).assert_exit_code(1)
    cluster.signal_nodes(nodes, signal.SIGCONT)
    search.finish_job()


def test_leave_waits_for_an_evicted_process(cluster, search):
    nodes = search.start_job(5)
    leaver = next(node for node in nodes if node is not cluster.get_coordinator())
    node_id = leaver.get_node_id()
    leaver.send_signal(signal.SIGSTOP)
    tool = start_tool(cluster, "leave", node_id, "--timeout-s", 60)
    nodes.remove(leaver)
    cluster.wait_for_stable_members(nodes)
    time.sleep(2)
    assert tool.is_running(), tool.read_stderr()
    leaver.send_signal(signal.SIGCONT)
    tool.assert_exit_code(0)
    leaver.assert_exit_code(0)
    cluster.wait_for_progress(nodes)
    search.finish_job()


def test_launcher_that_leaves_a_running_job_exits_0(cluster, search):
    nodes = search.start_job(1)
    launcher = cluster.start_launcher("--workers", 1)
    launcher.wait_for_event("first_task")
    launcher.send_signal(signal.SIGTERM)
    launcher.assert_exit_code(0)
    assert "suspended" not in launcher.read_stderr()
    cluster.wait_for_progress(nodes)
    search.finish_job()


@pytest.mark.parametrize("crash_count", [1, 3])
def test_launcher_reports_a_suspension_that_follows_crashes(cluster, search, start_client, crash_count):
    options = ["--nodes", 5, "--workers", 1, "--recovery-timeout-s", 5]
    launcher = cluster.start_launcher(*options, *search.get_arguments())
    status = cluster.wait_for_status(
        lambda status: len(status["nodes"]) == 5 and status["tolerated_crash_count"] == 2, "five members"
    )
    client = start_client()
    client.run_operation("create", "x", value=1)
    client.close()
    for member in status["nodes"][:crash_count]:
        os.kill(member["pid"], signal.SIGSTOP)
    for member in status["nodes"][:crash_count]:
        os.kill(member["pid"], signal.SIGKILL)
    survivor_pids = sorted(member["pid"] for member in status["nodes"][crash_count:])
    cluster.wait_for_status(lambda status: list_member_pids(status) == survivor_pids, "only the survivors")
    assert start_client().run_operation("read", "x") == 1
    launcher.send_signal(signal.SIGTERM)
    launcher.assert_exit_code(75, 90)
    assert "the job is suspended" in launcher.read_stderr() and "snapshot" in launcher.read_stderr()


def test_launcher_reports_a_suspension_that_precedes_the_crash_of_an_evicted_node(cluster, search):
    launcher = cluster.start_launcher("--nodes", 5, "--workers", 1, *search.get_arguments())
    status = cluster.wait_for_status(
        lambda status: len(status["nodes"]) == 5 and status["tolerated_crash_count"] == 2, "five members"
    )
    evicted_pid = status["nodes"][-1]["pid"]
    os.kill(evicted_pid, signal.SIGSTOP)
    cluster.wait_for_status(lambda status: len(status["nodes"]) == 4, "the eviction")
    launcher.send_signal(signal.SIGTERM)
    process_log_path = cluster.job_directory / "processes.jsonl"
    wait_until(lambda: process_log_path.read_text().count('"exit_code"') == 4, "the exits of the members")
    os.kill(evicted_pid, signal.SIGKILL)
    launcher.assert_exit_code(75)
    assert "to resume it" in launcher.read_stderr()


def test_resumed_job_keeps_its_options_unless_they_are_given_again(cluster, search):
    suspend_job(cluster, search.start_job(1, "--replicas", 1, "--snapshot-interval-s", 0.5))
    for options, expected_crash_count in (([], 0), (["--replicas", 3], 1), ([], 1)):
        nodes = cluster.start_busy_nodes(3, *options)
        status = cluster.wait_for_status(
            lambda status: status["latest_snapshot"] >= 5
            and status["tolerated_crash_count"] >= expected_crash_count,
            "five periodic snapshots",
        )
        assert status["tolerated_crash_count"] == expected_crash_count
        suspend_job(cluster, nodes)


@pytest.mark.parametrize("uses_seed", [False, True])
def test_wait_ignores_the_failure_of_a_superseded_run(cluster, uses_seed):
    """The paused run fails when it continues, because its successor has renamed the partial solution file."""
    project = Project(cluster, cluster.directory)
    project.solution_path.parent.mkdir()
    cluster.program = "lifeline-leaf-search"
    options = ["--recovery-timeout-s", 1, "--checkpoint-interval-ms", 20]
    old_node = cluster.start_node(*options, *project.get_arguments(), worker_count=1)
    seed_options = ["--seed", old_node.get_address(), "--token-file", cluster.job_directory / "token"]
    job_options = seed_options if uses_seed else ["--job-dir", cluster.job_directory]
    waiter = cluster.start_process("lifeline", "wait", *job_options, "--timeout-s", 120)
    wait_until(lambda: project.measure_output_size() > 10_000, "solutions")
    cluster.take_snapshot()
    old_node.send_signal(signal.SIGSTOP)
    waiter.send_signal(signal.SIGSTOP)
    new_node = cluster.start_node(*options, worker_count=1)
    new_node.wait_for_event("first_task")
    old_node.send_signal(signal.SIGCONT)
    old_node.wait_for_event("joined", occurrence_count=len(old_node.read_events("joined")) + 1)
    waiter.send_signal(signal.SIGCONT)
    project.assert_exact_answer(waiter)
    for node in (old_node, new_node):
        node.assert_exit_code(0)


def test_restored_backup_ignores_the_snapshot_of_another_build(cluster, search):
    suspend_job(cluster, search.start_job(1))
    backup = shutil.copytree(cluster.job_directory, cluster.directory / "backup")
    other_build_path = shutil.copy(BIN_DIRECTORY / cluster.program, cluster.directory / "other-build")
    with open(other_build_path, "ab") as other_build:
        other_build.write(b"\0")
    cluster.run_tool("restart", "--accept-build").assert_exit_code(0)
    node = cluster.start_node(program=str(other_build_path))
    node.wait_for_event("first_task")
    suspend_job(cluster, [node])
    shutil.copytree(backup, cluster.job_directory, dirs_exist_ok=True)
    node = cluster.start_node()
    assert "from snapshot 1 of run 1" in node.wait_for_event("restarted")["detail"]
    assert "another build" in node.read_stderr()
    assert list(cluster.job_directory.glob("run-2/snapshot-*/manifest"))
    search.finish_job(failed_nodes=cluster.nodes[:-1], run_count=3)


@pytest.mark.parametrize("command", ["cancel", "leave"])
def test_end_that_cannot_be_stored_is_reported(cluster, search, command):
    """The limit on the size of files stands for a full disk, and needs no privilege."""
    nodes = search.start_job(2, "--leave-timeout-ms", 3000)
    cluster.take_snapshot()
    for node in nodes:
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, 0))
    if command == "leave":
        cluster.signal_nodes(nodes, signal.SIGTERM)
        assert {node.wait_for_exit() for node in nodes} in ({75}, {0, 75})
        return
    tool = subprocess.run(
        [BIN_DIRECTORY / "lifeline", "cancel", "--job-dir", cluster.job_directory],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)),
        restore_signals=False,  # Python ignores SIGXFSZ.
        capture_output=True,
        text=True,
        timeout=DEFAULT_TIMEOUT_S,
    )
    assert tool.returncode == 1 and "its end is not stored" in tool.stderr, tool
    for node in nodes:
        node.assert_exit_code(1)
    cluster.run_tool("cancel").assert_exit_code(0)
    assert_stays_cancelled(cluster)


def test_launcher_tool_and_client_survive_read_errors(cluster, search, start_client):
    """A directory in the place of result.json makes each read of that file fail."""
    launcher = cluster.start_launcher("--nodes", 3, "--workers", 1, *search.get_arguments())
    members = cluster.wait_for_status(lambda status: status["tolerated_crash_count"] == 1, "three members")
    pids = [member["pid"] for member in members["nodes"]]
    waiter = start_tool(cluster, "wait")
    client = start_client()
    client.run_operation("create", "x", value=1)
    wait_until(lambda: count_sockets(waiter) > 0, "the connection of `wait`")
    (cluster.job_directory / "result.json").mkdir()
    os.kill(pids[2], signal.SIGTERM)
    wait_until(lambda: "warning: cannot read" in launcher.read_stderr(), "the launcher's read error")
    for pid in pids[:2]:
        os.kill(pid, signal.SIGSTOP)
    client.send_request("fetch_add", "x", value=1)
    time.sleep(1.5)
    for pid in pids[:2]:
        os.kill(pid, signal.SIGCONT)
    (cluster.job_directory / "result.json").rmdir()
    assert client.read_reply()["value"] == 1
    search.accelerate()
    search.release_final_task()
    for process in (launcher, waiter):
        process.assert_exit_code(0)
    assert json.loads(waiter.read_stdout())["result"] == search.get_result()


def test_elapsed_time_is_not_negative_on_a_clock_behind_the_founders(cluster, search):
    suspend_job(cluster, search.start_job(1))
    path = cluster.job_directory / "job.json"
    description = json.loads(path.read_text())
    del description["checksum"]
    description["start_unix_time_ns"] += 3600 * 10**9
    path.write_text(json.dumps(description))
    assert cluster.wait_for_tasks([cluster.start_node()])["elapsed_seconds"] == 0
    cluster.kill_processes()


def test_tool_names_another_version_and_not_the_token(cluster):
    """The server answers the first TLS record as a node of release 0.2 does."""
    handshake_failure_alert = bytes.fromhex("15 0303 0002 02 28")

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            record_header = self.rfile.read(5)
            self.rfile.read(int.from_bytes(record_header[3:], "big"))
            self.wfile.write(handshake_failure_alert)

    (cluster.directory / "token").write_text("secret" * 6)
    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{server.server_address[1]}"
        tool = cluster.run_process("lifeline", "status", "--seed", address, "--token-file", "token")
        server.shutdown()
    tool.assert_exit_code(1)
    assert "another version" in tool.read_stderr() and "token" not in tool.read_stderr()
