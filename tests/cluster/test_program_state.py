"""The runtime respects the state of the program around it: static variables, signal handlers and `main`."""

import json
import re
import signal

import pytest

from processes import wait_until


@pytest.fixture(autouse=True)
def select_search(cluster):
    cluster.program = "hosted-search"


def write_input_file(cluster, size):
    path = cluster.directory / f"input-{size}"
    path.write_bytes(bytes(size))
    return path


def start_jobs(cluster, job_count):
    """Start one process that runs `job_count` jobs. Job n has the result 16 * n."""
    arguments = []
    for number in range(1, job_count + 1):
        arguments += ["+", "node", 4, write_input_file(cluster, number), "--job-dir", f"job-{number}"]
        arguments += ["--workers", 2, "--listen", "127.0.0.1:0", "--leave-timeout-ms", 2000]
    return cluster.start_process(cluster.program, *arguments[1:])


@pytest.mark.sanitizer
def test_run_main_returns_and_runs_further_jobs(cluster):
    job_count = 12
    process = start_jobs(cluster, job_count)
    process.assert_exit_code(0)
    output = process.read_stdout()
    reports = re.findall(r"(\d+)\nreturned 0 with 2 signals, (\d+) resources", output)
    assert [int(result) for result, _ in reports] == [16 * (index + 1) for index in range(job_count)]
    assert int(reports[-1][1]) - int(reports[0][1]) < job_count - 1
    assert output.endswith("destroyed with 0 users\n")


def leave_during_a_task(cluster, job_count):
    (cluster.directory / "block").touch()
    process = start_jobs(cluster, job_count)
    wait_until((cluster.directory / "blocked").exists, "the start of the task")
    process.send_signal(signal.SIGTERM)
    wait_until(lambda: "returned 75 with 2 signals" in process.read_stdout(), "the return of run_main")
    return process


def test_exit_during_an_abandoned_task_destroys_no_static_object(cluster):
    process = leave_during_a_task(cluster, job_count=1)
    process.assert_exit_code(75)
    assert "destroyed" not in process.read_stdout()


def test_next_job_waits_for_an_abandoned_task(cluster):
    process = leave_during_a_task(cluster, job_count=2)
    for _ in range(20):
        (cluster.directory / "blocked").unlink()
        wait_until((cluster.directory / "blocked").exists, "an iteration of the task")
    assert not (cluster.directory / "job-2").exists()
    (cluster.directory / "block").unlink()
    process.assert_exit_code(0)
    assert "32\nreturned 0" in process.read_stdout()


@pytest.mark.sanitizer
def test_progress_estimate_runs_on_the_thread_of_the_only_worker(cluster):
    nodes = cluster.start_busy_nodes(2, 50, write_input_file(cluster, 1), "--one-thread", worker_count=1)
    options = ["--watch", "--json", "--interval-s", 0.1, "--job-dir", cluster.job_directory]
    watcher = cluster.start_process("lifeline", "status", *options)

    def list_estimates():
        updates = map(json.loads, watcher.read_stdout().split("\n")[:-1])
        return [update["progress_estimate"] for update in updates if "progress_estimate" in update]

    wait_until(lambda: list_estimates() or not all(node.is_running() for node in nodes), "an estimate")
    assert all(node.is_running() for node in nodes)
    assert list_estimates()[0]["remaining_task_count"] > 2**20  # A single sample is very imprecise.
    cluster.kill_processes()
