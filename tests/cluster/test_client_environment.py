"""Clients and tools answer every request, or name the error, whatever their streams and callers do."""

import contextlib
import json
import os
import select
import signal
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


def test_each_update_through_a_forked_client_takes_effect_once(job):
    client = job.cluster.run_process("exit-client", job.cluster.job_directory, "fork")
    client.assert_exit_code(0)
    assert client.read_stdout() == "0 1 2 3\n"
    assert set(client.read_stderr().split()) <= {"unknown_session"}
    assert job.run_client([{"op": "read", "name": "counter"}])[0]["value"] == 4


def test_exchange_that_the_job_cannot_compare_does_not_seem_to_succeed(job):
    client = job.cluster.run_process("exit-client", job.cluster.job_directory, "exchange")
    client.assert_exit_code(0)
    assert client.read_stdout() == "0 unknown_operation 0 1\n"


def test_exchange_that_has_taken_effect_succeeds_whatever_it_has_stored(cluster):
    node = cluster.start_node("double-register", 1, cluster.directory / "steps", program="stopping-search")
    node.wait_for_event("first_task")
    client = cluster.run_process("exit-client", cluster.job_directory, "exchange-nan")
    client.assert_exit_code(0)
    assert client.read_stdout() == "0 nan\n"
    cluster.kill_processes()


def test_client_that_starts_during_a_suspension_waits_for_the_next_run(job):
    (node,) = job.cluster.nodes
    job.run_client([{"op": "create", "name": "x", "value": 7}])
    job.cluster.signal_nodes([node], signal.SIGINT)
    node.wait_for_exit()
    read = {"op": "read", "name": "x"}
    assert job.run_client([read], "--timeout-s", 0.2, expected_exit_code=1)[0]["error"] == "job_ended"
    with subprocess.Popen(job.get_client_command(), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        client.stdin.write(json.dumps(read).encode() + b"\n")
        client.stdin.flush()
        assert not select.select([client.stdout], [], [], 0.5)[0]
        job.start_nodes(1)
        assert json.loads(client.communicate(timeout=DEFAULT_TIMEOUT_S)[0])["value"] == 7


def test_client_returns_to_its_seed_after_other_members_have_displaced_it(cluster):
    job = ObjectJob(cluster)
    (seed,) = job.start_nodes(1)
    address = seed.get_address()
    nodes = [seed, *job.start_nodes(40, "--lease-ms", 2000)]
    command = job.get_client_command("--seed", address, "--token-file", cluster.job_directory / "token")
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(subprocess.Popen(command, **options)) for _ in range(8)]
        for index, client in enumerate(clients):
            stack.callback(client.kill)
            print(json.dumps({"op": "create", "name": str(index), "value": index}), file=client.stdin)
            assert json.loads(client.stdout.readline())["ok"]
        cluster.kill_nodes(nodes)
        job.start_nodes(1, "--listen", address)
        for index, client in enumerate(clients):
            print(json.dumps({"op": "read", "name": str(index)}), file=client.stdin)
            assert json.loads(client.stdout.readline()).get("value") == index
    cluster.kill_processes()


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
