"""Clients and tools answer every request, or name the error, whatever their streams and callers do."""

import json
import os
import subprocess
import time

import pytest

from object_job import ObjectJob
from processes import BIN_DIRECTORY, DEFAULT_TIMEOUT_S


@pytest.fixture(name="job")
def create_job(cluster):
    job = ObjectJob(cluster)
    job.start_nodes(1)
    yield job
    cluster.kill_processes()


def test_client_waits_for_a_nonblocking_input(job):
    read_end, write_end = os.pipe2(os.O_NONBLOCK)
    with subprocess.Popen(job.get_client_command(), stdin=read_end, stdout=subprocess.PIPE) as client:
        with open(write_end, "w", buffering=1) as requests:
            for operation in ("create", "fetch_add", "fetch_add"):
                time.sleep(0.1)
                print(json.dumps({"op": operation, "name": "x", "value": 1}), file=requests)
                assert json.loads(client.stdout.readline())["ok"]
        assert client.wait(DEFAULT_TIMEOUT_S) == 0
    os.close(read_end)


def test_client_reports_a_failed_read_of_its_input(job):
    directory = os.open("/", os.O_RDONLY)
    client = subprocess.run(job.get_client_command(), stdin=directory, capture_output=True, text=True)
    os.close(directory)
    assert client.returncode == 1 and "cannot read the standard input" in client.stderr


def test_client_refuses_lines_that_it_would_read_only_in_part(job):
    request = json.dumps({"op": "create", "name": "x", "value": 1})
    replies = job.run_client([" " * 2**21 + request, request + "\0" + request, {"op": "read", "name": "x"}])
    assert [reply["error"] for reply in replies] == ["bad_request", "bad_request", "not_found"]


@pytest.mark.sanitizer
def test_client_with_the_greatest_timeout_works_in_a_static_destructor(job):
    client = job.cluster.run_process("exit-client", job.cluster.job_directory)
    client.assert_exit_code(0)
    assert client.read_stdout() == "0 0\n1 0\n"


def test_client_learns_the_key_version_after_its_seed_has_left(job):
    (seed,) = job.cluster.nodes
    command = [BIN_DIRECTORY / "seed-client", seed.get_address(), job.cluster.job_directory / "token"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
        assert client.stdout.readline() == "0\n"
        job.start_nodes(2)
        job.cluster.remove_nodes([seed])
        assert client.communicate(timeout=DEFAULT_TIMEOUT_S)[0] == "1\n"


def test_report_fails_if_its_file_cannot_be_closed(cluster):
    cluster.start_node("--tree", "T1").assert_exit_code(0)
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libfailing-close.so'}"]
    process = cluster.run_tool("report")
    process.assert_exit_code(1)
    assert "Disk quota exceeded" in process.read_stderr()
