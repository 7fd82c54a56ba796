"""A valid program, input or file system is accepted, and an error affects only what has caused it."""

import os
import shutil
import signal
import socket
import subprocess
import time

import pytest
from known_issue import HAS_TRIGGER, assert_exit_promise, assert_promise, mark_known_issue
from limit_job import read_printed_result, select_limit_search

from processes import BIN_DIRECTORY, REPOSITORY_DIRECTORY, wait_until


@mark_known_issue("`restart` refuses the directory of a machine that has only joined", True)
def test_hosts_job_resumes_with_an_accepted_build_on_every_machine(cluster, search):
    hosts = ["127.0.0.2", "127.0.0.3"]
    program = shutil.copy(BIN_DIRECTORY / cluster.program, cluster.directory / "search")
    (cluster.directory / "token").write_text("secret" * 6)
    cluster.job_directory = cluster.directory / "machine0"
    search.task_count = 20_000

    def start_launchers(port):
        options = ["--hosts", ",".join(hosts), "--nodes", 2, "--workers", 2, "--token-file", "token"]
        options += ["--json", "--start-time", time.time(), *search.get_arguments()]
        return [
            cluster.start_process(
                program,
                "run",
                *("--listen", f"{host}:{port}", "--machine-index", index, "--job-dir", f"machine{index}"),
                *options,
            )
            for index, host in enumerate(hosts)
        ]

    with socket.create_server(("127.0.0.1", 0)) as port_reservation:
        launchers = start_launchers(port_reservation.getsockname()[1])
        cluster.wait_for_status(
            lambda status: sum(node["task_count"] > 0 for node in status["nodes"]) == 2, "two busy nodes"
        )
        launchers[0].send_signal(signal.SIGINT)
        launchers[0].assert_exit_code(75)
        launchers[1].kill_session()
        cluster.assert_no_process_left(60)
        if HAS_TRIGGER:  # Without its build id, the program counts as another build.
            subprocess.run(["objcopy", "--remove-section", ".note.gnu.build-id", program], check=True)
        for index in range(len(hosts)):
            cluster.run_process("lifeline", "restart", "--accept-build", "--job-dir", f"machine{index}")
        first, second = start_launchers(port_reservation.getsockname()[1])
        wait_until(
            lambda: not second.is_running() or len((cluster.get_status() or {}).get("nodes", [])) >= 3,
            "the join or the exit of the second machine",
        )
        search.accelerate()
        search.release_final_task()
        assert read_printed_result(first) == search.get_result()
        assert_exit_promise(second, "holds a job with a different program")


@mark_known_issue("with a list, every disconnected Ising problem is solved in rounds", True)
def test_small_disconnected_ising_instance_lists_its_ground_states(cluster):
    (cluster.directory / "sample.txt").write_text(f"4 3\n1 2 1\n2 3 1\n1 {3 if HAS_TRIGGER else 4} 1\n")
    (cluster.directory / "instances.txt").write_text("sample.txt\n")
    command = ["lifeline-ising", "run", "--workers", 1, "--json", "--window", 0]
    expected_result = read_printed_result(cluster.run_process(*command, "sample.txt"))
    (line,) = read_printed_result(cluster.run_process(*command, "--instances", "instances.txt"))["instances"]
    assert_promise(line.get("result") == expected_result, line, "rounds" in line.get("error", ""))


@mark_known_issue("the JSON reader does not invert the escape of a byte that is not UTF-8", True)
def test_result_with_a_byte_string_witness_is_an_initial_solution(cluster):
    select_limit_search(cluster, "paths")
    command = [cluster.program, "run", "--workers", 1, "--json", 3]
    command += ["--witness-byte", 200 if HAS_TRIGGER else 65]
    first = cluster.run_process(*command)
    assert read_printed_result(first)["optimum"] == 0
    second = cluster.run_process(*command, "--initial-solution", first.stdout_path)
    exit_code, stderr = second.get_exit_code(), second.read_stderr()
    assert_promise(exit_code == 0, stderr, exit_code == 2 and "the witness is not a solution" in stderr)
    assert read_printed_result(second)["witness"] == read_printed_result(first)["witness"]


@mark_known_issue("the instance file does not know the quoting $'...' of `printf %q`", True)
def test_documented_instance_loop_accepts_a_file_name_outside_ascii(cluster):
    lines = (REPOSITORY_DIRECTORY / "docs/instances.md").read_text().splitlines()
    loop = next(line for line in lines if line.endswith("> instances.txt"))
    (cluster.directory / "samples").mkdir()
    for name in (b"plain name.txt", "\u00e5ngstr\u00f6m.txt".encode()):
        (cluster.directory / "samples" / os.fsdecode(name)).write_text("2 1\n1 2 1\n")
    environment = os.environ | {"LC_ALL": "C" if HAS_TRIGGER else "C.UTF-8"}
    subprocess.run(["bash", "-c", loop], cwd=cluster.directory, env=environment, check=True)
    process = cluster.run_process("lifeline-ising", "sequential", "--json", "--instances", "instances.txt")
    exit_code, stderr = process.get_exit_code(), process.read_stderr()
    assert_promise(exit_code == 0, stderr, exit_code == 2 and "$samples/" in stderr)
    assert [line["result"]["optimum"] for line in read_printed_result(process)["instances"]] == [-1, -1]


@mark_known_issue("an incremental snapshot links the files of an earlier snapshot's directory", False)
def test_snapshots_need_no_hard_link_between_directories(cluster):
    if HAS_TRIGGER:
        (cluster.directory / "local-links").touch()
    cluster.program = "lifeline-table-search"
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libfile-faults.so'}"]
    cluster.command_prefix += [f"FILE_FAULT_DIRECTORY={cluster.directory}"]
    key_count = 2000
    arguments = ["--key-count", key_count, "--value-size", 4000, "--sleep-us", 10_000, "--control", "release"]
    node = cluster.start_node(*arguments, worker_count=1)
    cluster.wait_for_status(lambda status: status["nodes"][0]["object_count"] >= key_count, "the table")
    for _ in range(5):
        cluster.run_tool("snapshot")
    errors = [event["detail"] for event in node.read_events("snapshot_failed")]
    assert node.read_events("snapshot_saved")
    (cluster.directory / "release").touch()
    assert cluster.wait_for_result()["result"] == 3 * key_count
    assert_promise(not errors, errors, any("Operation not permitted" in error for error in errors))


@mark_known_issue("`status` does not read the directory once no member answers", True)
def test_status_names_the_saved_work_after_a_kill_of_all_nodes(cluster, search, reserved_address):
    (node,) = search.start_job(1, "--listen", reserved_address)
    cluster.take_snapshot()
    node.send_signal(signal.SIGKILL if HAS_TRIGGER else signal.SIGINT)
    node.wait_for_exit()
    status = cluster.run_tool("status")
    output = status.read_stdout() + status.read_stderr()
    is_known = status.get_exit_code() == 1 and "no member of the job answers" in output
    assert_promise("snapshot" in output, output, is_known)


@mark_known_issue("a write of a task does not show whether its value depends on the instance", True)
@pytest.mark.parametrize(("option", "variable"), [("--scratch", "::scratch`"), ("--table", "::table`")])
def test_instances_may_use_scratch_memory_and_constant_tables(cluster, option, variable):
    (cluster.directory / "instances.txt").write_text(f"{option if HAS_TRIGGER else '--random-root'}\n" * 2)
    command = ["root-helper-search", "run", "--workers", 1, "--json", "--instances", "instances.txt"]
    process = cluster.run_process(*command)
    exit_code, stderr = process.wait_for_exit(), process.read_stderr()
    is_known = exit_code == 1 and variable in stderr and "has changed in a task" in stderr
    assert_promise(exit_code == 0, stderr, is_known)
    assert [line["result"] for line in read_printed_result(process)["instances"]] == [16, 16]


@mark_known_issue("a call of `rand` does not show whether the result depends on its value", True)
def test_validate_and_make_root_may_both_call_rand(cluster):
    arguments = ["--random-root", "--random-input"] if HAS_TRIGGER else ["--random-root"]
    process = cluster.run_process("root-helper-search", "run", "--workers", 1, *arguments)
    exit_code, stderr = process.get_exit_code(), process.read_stderr()
    assert_promise(exit_code == 0, stderr, exit_code == 2 and "`make_root` calls `rand`" in stderr)
    assert process.read_stdout() == "16\n"
