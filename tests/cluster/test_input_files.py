"""A lifeline::InputFile is mapped by each node, and checked against the job's fingerprint."""

import array
import json
import mmap
import os
import re
import shutil
import signal
import tempfile
import time
from pathlib import Path

import pytest

from processes import BIN_DIRECTORY, wait_until

ENTRY_COUNT = 4000
LONG_SEARCH = ["--task-count", ENTRY_COUNT, "--task-us", 2000]
EXPECTED_RESULT = {"sum": 4 * ENTRY_COUNT * (ENTRY_COUNT + 1) // 2, "numbers": []}


@pytest.fixture(name="table")
def create_table(cluster):
    cluster.program = "value-search"
    path = cluster.directory / "table.bin"
    path.write_bytes(array.array("Q", range(3, 3 * ENTRY_COUNT + 1, 3)).tobytes())
    return path


def start_paused_job(cluster, table):
    """Return a founder without workers, so that the job waits for the nodes of the test."""
    founder = cluster.start_node("--table", table.name, *LONG_SEARCH, worker_count=0)
    founder.wait_for_event("joined")
    return founder


def get_seed_options(cluster, founder, directory_name):
    token_path = cluster.job_directory / "token"
    return ["--seed", founder.get_address(), "--token-file", token_path, "--job-dir", directory_name]


@pytest.mark.sanitizer
def test_nodes_map_the_path_of_the_job_or_their_own(cluster, table):
    founder = start_paused_job(cluster, table)
    local_copy = shutil.copy(table, cluster.directory / "local copy.bin")
    nodes = [
        cluster.start_node(worker_count=1),
        cluster.start_node("--table", local_copy, *LONG_SEARCH, worker_count=1),
        cluster.start_node(*get_seed_options(cluster, founder, "private"), worker_count=1),
    ]
    cluster.wait_for_tasks(nodes)
    for node, path in zip(nodes, [table, local_copy, table]):
        with open(f"/proc/{node.pid}/maps") as lines:
            assert [line.split(maxsplit=5)[5].strip() for line in lines if ".bin" in line] == [str(path)]
    cluster.assert_finished(EXPECTED_RESULT)


def test_check_maps_the_file_in_its_rollback_passes(cluster, table):
    command = [BIN_DIRECTORY / cluster.program, "check", "--trials", 1, "--table", table, "--task-count", 500]
    process = cluster.run_process("/usr/bin/env", f"TMPDIR={cluster.directory}", *command, "--task-us", 2000)
    assert process.get_exit_code() in (0, 2), process.read_stdout()  # 2: the trial has ended before a crash.
    assert "every task repeated: equal" in process.read_stdout()


def test_large_file_is_not_copied(cluster, table):
    os.truncate(table, 2**29)
    nodes = cluster.start_busy_nodes(
        2, "--table", table, "--task-count", 100, "--task-us", 40_000, worker_count=1
    )
    assert max(node.read_peak_memory_mib() for node in nodes) < 256
    cluster.assert_finished({"sum": 5050, "numbers": []})
    assert sum(path.stat().st_size for path in cluster.job_directory.rglob("*")) < 2**20


def test_node_with_another_or_no_copy_is_refused(cluster, table):
    founder = start_paused_job(cluster, table)
    contents = table.read_bytes()
    other_path = cluster.directory / "other.bin"
    other_path.write_bytes(contents[:-1] + b"\1")

    def assert_refused(arguments, *expected_patterns):
        for location in ([], get_seed_options(cluster, founder, "private")):
            node = cluster.start_node(*location, *arguments)
            node.assert_exit_code(1)
            stderr = node.read_stderr()
            assert all(re.search(pattern, stderr) for pattern in expected_patterns), stderr
            assert not node.read_events("joined")

    assert_refused(
        ["--table", other_path, *LONG_SEARCH],
        "input file '--table' differs|the problem differs: --table is ",
        re.escape(str(other_path)),
        re.escape(str(table)),
    )
    table.unlink()
    assert_refused([], "lacks the job's input file '--table'", "No such file")
    other_path.rename(table)
    assert_refused([], "input file '--table' differs", f"{len(contents)} bytes")
    failed_nodes = cluster.nodes[1:]
    table.write_bytes(contents)  # The founder maps the deleted file.
    cluster.start_node(worker_count=16)
    cluster.assert_finished(EXPECTED_RESULT, failed_nodes)


def test_job_resumes_after_its_file_has_moved(cluster, table):
    (node,) = cluster.start_busy_nodes(1, "--table", table, *LONG_SEARCH, worker_count=1)
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    new_path = table.rename(cluster.directory / "moved.bin")
    launcher = cluster.start_launcher(
        "--nodes", 2, "--workers", 8, "--json", "--table", new_path, *LONG_SEARCH
    )
    launcher.assert_exit_code(0)
    document = json.loads(launcher.read_stdout())
    assert (document["result"], document["statistics"]["run_count"]) == (EXPECTED_RESULT, 2)


@pytest.mark.parametrize("task_count", [200, ENTRY_COUNT])
def test_write_to_the_mapped_file_fails_the_job(cluster, table, task_count):
    """The shorter search ends before the periodic check."""
    founder = cluster.start_node(
        "--table", table, "--task-count", task_count, "--task-us", 2000, worker_count=0
    )
    founder.wait_for_event("joined")
    founder.send_signal(signal.SIGSTOP)
    worker_node = cluster.start_node(worker_count=1 if task_count == ENTRY_COUNT else 16)
    worker_node.wait_for_event("listening")
    with table.open("r+b") as file:
        file.write(b"changed")
    founder.send_signal(signal.SIGCONT)
    document = cluster.wait_for_result()
    assert document["state"] == "failed"
    assert f"input_file_changed: {table}" in document["error"]


@pytest.mark.parametrize("node_count, task_us", [(1, 20_000), (3, 20_000), (3, 500_000)])
def test_truncation_of_the_mapped_file_fails_the_job_and_crashes_no_node(cluster, table, node_count, task_us):
    """The next task reads beyond the end of the file, which raises SIGBUS. A long one outlasts the job."""
    arguments = ["--table", table, "--task-count", ENTRY_COUNT, "--task-us", task_us]
    nodes = cluster.start_busy_nodes(node_count, *arguments, worker_count=1)
    os.truncate(table, 0)
    assert cluster.wait_for_result()["error"].startswith(f"input_file_changed: {table}")
    for node in nodes:
        node.assert_exit_code(1)
        assert not node.read_events("task_crashed")


def test_write_to_the_copy_of_a_node_fails_the_job_before_the_periodic_check(cluster, table):
    """The node with the copy runs all tasks within the interval of that check, and does not report."""
    arguments = ["--task-count", 10]
    founder = cluster.start_node("--table", table, *arguments, worker_count=0)
    cluster.wait_for_stable_members([founder, *cluster.start_nodes(2, worker_count=0)])
    local_copy = shutil.copy(table, cluster.directory / "copy.bin")
    cluster.signal_nodes(cluster.nodes, signal.SIGSTOP)
    cluster.start_node("--table", local_copy, *arguments, worker_count=1).wait_for_event("listening")
    with open(local_copy, "r+b") as file:
        file.write(bytes(8 * ENTRY_COUNT))
    cluster.signal_nodes(cluster.nodes, signal.SIGCONT)
    assert cluster.wait_for_result()["error"].startswith(f"input_file_changed: {local_copy}")


@pytest.mark.parametrize("directory", ["/dev/shm", None])
def test_write_through_a_mapping_fails_the_job(cluster, table, directory):
    """The pages are writable before the job starts, so the later write needs no page fault."""
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        os.ftruncate(file.fileno(), 8 * ENTRY_COUNT)
        with mmap.mmap(file.fileno(), 0) as contents:
            contents[:] = table.read_bytes()
            os.utime(file.fileno(), (1, 1))
            cluster.start_node("--table", file.name, worker_count=0).wait_for_event("joined")
            contents[-1] = 1
            cluster.start_node(worker_count=1)
            assert f"input_file_changed: {file.name}" in cluster.wait_for_result()["error"]
    cluster.kill_processes()


def test_late_write_through_a_mapping_of_the_copy_of_a_node_changes_no_result(cluster, table):
    """The job fails, unless the node has made its private copy before the write."""
    arguments = ["--task-count", 10]
    founder = cluster.start_node("--table", table, *arguments, worker_count=0)
    cluster.wait_for_stable_members([founder, *cluster.start_nodes(2, worker_count=0)])
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        os.ftruncate(file.fileno(), 8 * ENTRY_COUNT)
        with mmap.mmap(file.fileno(), 0) as contents:
            contents[:] = table.read_bytes()
            cluster.signal_nodes(cluster.nodes, signal.SIGSTOP)
            cluster.start_node("--table", file.name, *arguments, worker_count=1).wait_for_event("listening")
            contents[:] = bytes(8 * ENTRY_COUNT)
            cluster.signal_nodes(cluster.nodes, signal.SIGCONT)
            document = cluster.wait_for_result()
    if document["state"] == "finished":
        process = cluster.run_process(cluster.program, "sequential", "--json", "--table", table, *arguments)
        assert document["result"] == json.loads(process.read_stdout())["result"]
    else:
        assert f"input_file_changed: {file.name}" in document["error"]


def test_write_through_a_mapping_just_before_a_leave_changes_no_result(cluster, table):
    """The leaver hands its results over within the interval of the periodic check, and does not report."""
    cluster.start_busy_nodes(1, "--table", table, *LONG_SEARCH, worker_count=2)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        path = shutil.copy(table, directory)
        leaver = cluster.start_node("--table", path, *LONG_SEARCH, worker_count=1)
        leaver.wait_for_event("first_task")
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as contents:
            contents[:] = bytes(len(contents[:]))  # After a read, the write sets no modification time.
        time.sleep(0.05)
        leaver.send_signal(signal.SIGTERM)
        document = cluster.wait_for_result()
    if document["state"] == "finished":
        assert document["result"] == EXPECTED_RESULT
    else:
        assert f"input_file_changed: {path}" in document["error"]


def test_file_in_memory_is_shared_until_it_has_a_writer(cluster, table):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        path = shutil.copy(table, directory)
        node = cluster.start_node("--table", path, *LONG_SEARCH, worker_count=1)
        cluster.wait_for_tasks([node])
        mappings_path = Path(f"/proc/{node.pid}/maps")
        assert path in mappings_path.read_text()
        os.close(os.open(path, os.O_RDWR))
        wait_until(lambda: path not in mappings_path.read_text(), "a private copy")
        assert node.is_running()
        cluster.start_node(worker_count=8)
        cluster.assert_finished(EXPECTED_RESULT)


def test_workers_run_while_the_file_server_stalls(cluster, table):
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libstalled-attributes.so'}"]
    (node,) = cluster.start_busy_nodes(1, "--table", table, *LONG_SEARCH, worker_count=1)

    def count_worker_sleeps():
        """Each task sleeps once, and a stalled request ten times per second."""
        statuses = [path.read_text() for path in Path(f"/proc/{node.pid}/task").glob("*/status")]
        (status,) = [text for text in statuses if "lifeline-worker" in text]
        return int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", status, re.MULTILINE)[1])

    stall_path = Path(f"{table}.stalled")
    stall_path.touch()
    initial_count = count_worker_sleeps()
    wait_until(lambda: count_worker_sleeps() > initial_count + 1500, "1,500 tasks during the stall", 30)
    stall_path.unlink()
    cluster.start_node(worker_count=8)
    cluster.assert_finished(EXPECTED_RESULT)


def test_value_from_a_changed_file_reaches_no_object(cluster, table):
    """The task never returns, so no publication checks the file."""
    log_path = cluster.directory / "stored-values"
    cluster.program = "stopping-search"
    cluster.start_node("--input", table, "input-steps", 10**12, log_path, worker_count=1)
    wait_until(log_path.exists, "a stored value")
    with table.open("r+b") as file:
        file.write(b"\x07")
    assert f"input_file_changed: {table}" in cluster.wait_for_result()["error"]
    assert set(log_path.read_text().split()) <= {"3"}


def test_snapshot_awaits_the_file_server_and_fails_after_a_write(cluster, table):
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libstalled-attributes.so'}"]
    founder = start_paused_job(cluster, table)
    cluster.run_tool("snapshot").assert_exit_code(0)
    saved_count = len(founder.read_events("snapshot_saved"))
    stall_path = Path(f"{table}.stalled")
    stall_path.touch()
    with table.open("r+b") as file:
        file.write(b"changed")
    tool = cluster.start_process("lifeline", "snapshot", "--job-dir", cluster.job_directory)
    time.sleep(1)  # A snapshot that does not wait is saved meanwhile.
    stall_path.unlink()
    assert tool.wait_for_exit() != 0
    assert f"input_file_changed: {table}" in cluster.wait_for_result()["error"]
    assert len(founder.read_events("snapshot_saved")) == saved_count


def test_unusable_files_are_input_errors(cluster, table):
    os.mkfifo(cluster.directory / "pipe")
    table.write_bytes(b"123456789")
    for path, cause in [
        ("absent", "No such file"),
        ("pipe", "expected a regular file"),
        (".", "expected a regular file"),
        (table, "the file has 9 bytes, expected 0 plus a multiple of the element size 8"),
    ]:
        process = cluster.run_process(cluster.program, "sequential", "--table", path)
        process.assert_exit_code(2)
        assert cause in process.read_stderr()
    table.write_bytes(b"")
    process = cluster.run_process(cluster.program, "sequential", "--table", table)
    assert "sum: 5050" in process.read_stdout()


def create_equal_files(cluster, *names):
    cluster.program = "lifeline-equal-files-search"
    for name in names:
        (cluster.directory / name).write_text("contents")


@pytest.mark.parametrize("joiner_names", [[], ["first copy", "second copy"]], ids=["job_paths", "own_paths"])
def test_files_of_equal_contents_keep_their_paths(cluster, joiner_names):
    create_equal_files(cluster, "first", "second", *joiner_names)
    cluster.start_node("first", "second", worker_count=0).wait_for_event("joined")
    cluster.start_node(*joiner_names, worker_count=1)
    assert cluster.wait_for_result()["result"] == [joiner_names or ["first", "second"]]


@pytest.mark.parametrize("arguments", [[], ["first", "second"]], ids=["stored_problem", "arguments"])
def test_job_of_release_0_3_with_equal_files_resumes(cluster, arguments):
    create_equal_files(cluster, "first", "second", "release_0.3", "hold")
    founder = cluster.start_node("first", "second", worker_count=1)
    founder.wait_for_event("first_task")
    founder.send_signal(signal.SIGINT)
    founder.assert_exit_code(75)
    for name in ("release_0.3", "hold"):
        (cluster.directory / name).unlink()
    node = cluster.start_node(*arguments, worker_count=1)
    node.assert_exit_code(0)
    assert "from snapshot" in node.read_stderr()
    assert cluster.read_result()["result"] == [["first", "first"]]
