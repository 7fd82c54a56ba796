"""Results and snapshots survive failures of the nodes, and limits or descriptors that a process inherits."""

import json
import os
import shlex
import signal
import subprocess

import pytest

from processes import BIN_DIRECTORY, wait_until
from trees import SMALL_TREE, T1

UTS = BIN_DIRECTORY / "lifeline-uts"


@pytest.fixture(name="temporary_directory")
def create_temporary_directory(cluster, monkeypatch):
    path = cluster.directory / "tmp"
    path.mkdir()
    monkeypatch.setenv("TMPDIR", str(path))
    return path


def test_temporary_directory_with_a_snapshot_outlives_its_nodes(cluster, temporary_directory):
    arguments = ["--workers", 2, "--snapshot-interval-s", 0.2, *SMALL_TREE.get_timed_arguments(5, 2)]
    launcher = cluster.start_process(cluster.program, "run", *arguments)
    wait_until(lambda: list(temporary_directory.glob("*/run-1/snapshot-*/manifest")), "a snapshot")
    (node_pid,) = set(launcher.list_session_pids()) - {launcher.pid}
    os.kill(node_pid, signal.SIGKILL)
    launcher.assert_exit_code(1)

    restart_command, resume_command = map(shlex.split, launcher.read_stderr().splitlines()[-2:])
    cluster.run_process(*restart_command).assert_exit_code(0)
    process = cluster.run_process(*resume_command, "--json")
    process.assert_exit_code(0)
    assert "from snapshot" in process.read_stderr()
    assert json.loads(process.read_stdout())["result"] == SMALL_TREE.get_result()


def test_result_that_cannot_be_printed_stays_in_the_temporary_directory(cluster, temporary_directory):
    command = [UTS, "run", "--workers", 2, *T1.get_arguments()]
    process = cluster.run_process("/bin/sh", "-c", 'exec "$@" > /dev/full', "sh", *command)
    process.assert_exit_code(1)
    (result_path,) = temporary_directory.glob("*/result.json")
    assert str(result_path) in process.read_stderr()
    assert json.loads(result_path.read_text())["result"] == T1.get_result()


def test_file_size_limit_fails_the_write_and_not_the_node(cluster):
    """The event log is at the limit from the start."""
    event_log = cluster.directory / "full.events"
    event_log.write_bytes(bytes(4096))
    command = [UTS, "node", "--job-dir", cluster.job_directory, "--listen", "127.0.0.1:0", "--workers", 2]
    command += ["--event-log", event_log, *T1.get_arguments()]
    cluster.run_process("/usr/bin/prlimit", "--fsize=4096", *command).assert_exit_code(0)
    assert cluster.read_result()["result"] == T1.get_result()


def test_result_waits_for_a_full_non_blocking_pipe(cluster):
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    padding_size = os.write(write_descriptor, b" " * (1 << 20))
    command = [UTS, "sequential", "--json", *map(str, T1.get_arguments())]
    with subprocess.Popen(command, stdout=write_descriptor) as process, open(read_descriptor) as output:
        os.close(write_descriptor)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(timeout=2)
        os.set_blocking(read_descriptor, True)
        text = output.read()
    assert process.returncode == 0
    assert json.loads(text[padding_size:])["result"] == T1.get_result()
