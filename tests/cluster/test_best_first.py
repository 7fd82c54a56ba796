"""`--order best-first` raises the bound of the whole job, within the memory limit of its queues."""

import contextlib
import json
import resource
import signal

import pytest

from processes import DEFAULT_TIMEOUT_S, poll_condition, wait_until
from test_solvers import run_job
from test_optimization_options import make_instance  # noqa: F401

PROGRAM = "frontier-search"
BEST_FIRST = ("--order", "best-first")


@pytest.fixture(autouse=True)
def select_program(cluster):
    cluster.program = PROGRAM


def assert_complete(document, depth):
    assert document["result"]["optimum"] == depth
    assert document["statistics"]["task_count"] == 2 ** (depth + 1) - 1


def test_solvers_find_their_optimum(cluster, instance):
    path = instance.write_file(cluster.directory)
    instance.assert_optimal(run_job(cluster, instance.program, path, *BEST_FIRST)["result"])


@pytest.mark.sanitizer
def test_bound_rises_with_the_tasks_of_all_nodes(cluster):
    nodes = cluster.start_nodes(3, 40, "--task-us", 200, *BEST_FIRST)
    cluster.wait_for_tasks(nodes)
    # A bound of b needs 2^(b + 2) tasks, and the report lags. A depth-first search would stay at -1.
    cluster.wait_for_status(lambda status: status.get("proven_bound", 0) >= 13, "a bound of 13")
    status = cluster.wait_for_status(lambda status: "incumbent" in status, "the solution of a dive")
    assert status["task_count"] < 2 ** (status["proven_bound"] + 6)
    cluster.signal_nodes(nodes, signal.SIGTERM)
    # A node whose notice arrives first may leave before the job is suspended.
    assert {node.wait_for_exit() for node in nodes} - {0} == {75}


def test_bound_rises_beyond_what_the_queues_can_hold(cluster):
    cluster.start_nodes(2, 40, *BEST_FIRST, "--queue-memory-mib", 2)
    # The frontier of this bound has 4 million states of 20 bytes or more.
    cluster.wait_for_status(lambda status: status.get("proven_bound", 0) >= 21, "a bound of 21")
    cluster.kill_processes()


@pytest.mark.parametrize("bound_options", [(), ("--equal-bounds",)])
@pytest.mark.parametrize("command", [("sequential",), ("node", "--workers", 2)])
def test_frontier_of_twenty_times_the_limit(cluster, command, bound_options):
    job_options = ("--job-dir", cluster.job_directory) if command[0] == "node" else ()
    options = (17, "--state-size", 2560, *BEST_FIRST, "--queue-memory-mib", 16, *bound_options)
    process = cluster.start_process(PROGRAM, *command, *job_options, "--json", *options)
    peak_sizes_mib = []

    def record_peak_memory():
        with contextlib.suppress(OSError, StopIteration):  # The process may just have exited.
            peak_sizes_mib.append(process.read_peak_memory_mib())
        return not process.is_running()

    wait_until(record_peak_memory, "the end of the search")
    process.assert_exit_code(0)
    assert_complete(json.loads(process.read_stdout()), 17)
    assert max(peak_sizes_mib) < 130


def test_best_first_order_stays_near_its_queue_limit(cluster):
    """The stacks take 2 x 100 x 64 KiB, and the queue is documented to need 4 times its limit."""
    cluster.program = "limit-search"
    cluster.command_prefix = ["env", "SEARCH_NAME=paths"]
    options = ["--degree", 2, "--max-edge-cost", 1000, "--payload-size", 64 << 10, "--queue-memory-mib", 1]
    node = cluster.start_node(100, *options, *BEST_FIRST, worker_count=2)
    node.wait_for_event("first_task")
    limit_mib = 90
    poll_condition(lambda: node.read_peak_memory_mib() > limit_mib, 10)
    assert node.is_running(), node.read_stderr()
    assert node.read_peak_memory_mib() <= limit_mib
    cluster.kill_processes()


def test_best_first_order_runs_at_full_speed_in_worker_processes(cluster):
    """A round trip to the process for each state would take two context switches."""
    cluster.command_prefix = ["env", "LIFELINE_WORKER_PROCESSES=1"]
    start_count = resource.getrusage(resource.RUSAGE_CHILDREN).ru_nvcsw
    options = ["--workers", 1, "--json", *BEST_FIRST, 9]
    process = cluster.run_process("golomb_ruler", "run", *options, timeout_s=3 * DEFAULT_TIMEOUT_S)
    process.assert_exit_code(0)
    switch_count = resource.getrusage(resource.RUSAGE_CHILDREN).ru_nvcsw - start_count
    document = json.loads(process.read_stdout())
    assert document["result"]["optimum"] == 44
    assert switch_count <= document["statistics"]["task_count"] // 4


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_node_with_a_full_queue_departs(cluster, signal_number):
    options = (16, "--state-size", 4096, "--task-us", 100, *BEST_FIRST, "--queue-memory-mib", 8)
    nodes = cluster.start_nodes(4, *options, worker_count=1)
    cluster.wait_for_stable_members(nodes)
    cluster.wait_for_status(lambda status: status["task_count"] > 20_000, "full queues")
    cluster.remove_nodes(nodes[:1]) if signal_number == signal.SIGTERM else cluster.kill_nodes(nodes[:1])
    cluster.start_node(worker_count=4)
    assert_complete(cluster.wait_for_result(), 16)


@pytest.mark.parametrize(
    "program, options, expected_text",
    [
        (PROGRAM, (5, "--order", "breadth-first"), "expected depth-first or best-first"),
        (PROGRAM, (5, "--queue-memory-mib", 5), "needs --order best-first"),
        (PROGRAM, (5, *BEST_FIRST, "--queue-memory-mib", 0), "--queue-memory-mib"),
    ],
)
def test_invalid_options_are_refused(cluster, program, options, expected_text):
    process = cluster.run_process(program, "run", *options)
    process.assert_exit_code(2)
    assert expected_text in process.read_stderr()
