"""The programs of other tests give their results in worker processes too."""

import array
import json
import os
import random
import signal
import time

import pytest

from processes import wait_until
from worker_processes import kill_process, list_pids_named


@pytest.fixture(autouse=True)
def select_worker_processes(monkeypatch):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1")


def run_under_kills(cluster, program, *arguments, may_kill=lambda pid: True):
    """Return the result document of two nodes, of which a worker is killed every 0.1 s, up to 20 times."""
    cluster.program = program
    nodes = cluster.start_nodes(2, *arguments, worker_count=3)
    kill_count = 0
    while kill_count < 20 and not cluster.has_ended():
        time.sleep(0.1)
        if pids := list(filter(may_kill, list_pids_named(random.choice(nodes), "lifeline-worker"))):
            kill_process(random.choice(pids))
            kill_count += 1
    document = cluster.wait_for_result()
    assert document["state"] == "finished", document["error"]
    assert any(node.read_events("worker_crashed") for node in nodes)
    return document


def read_started_pids(log_path):
    return {int(line.split()[0]) for line in log_path.read_text().split("\n")[:-1]}


def test_best_first_search_loses_no_queued_task(cluster):
    """With these bounds, a worker often holds several chunks."""
    options = ["--task-us", 200, "--order", "best-first", "--random-bounds"]
    document = run_under_kills(cluster, "frontier-search", 15, *options)
    assert (document["result"]["optimum"], document["statistics"]["task_count"]) == (15, 2**16 - 1)


@pytest.mark.sanitizer
def test_caches_end_with_their_round(cluster):
    document = run_under_kills(cluster, "lifeline-cache-search", "--task-count", 2000, "--sleep-us", 2000)
    assert document["result"] == {"task_count": 6000, "stale_entry_count": 0}


def test_each_key_runs_once(cluster):
    state_count = 200_000
    document = run_under_kills(cluster, "closure-benchmark", state_count, "--sleep-period", 20)
    assert document["result"] == {"state_count": state_count, "checksum": sum(range(state_count))}


def test_large_map_counts_each_entry_once(cluster):
    """The nodes combine such maps in memory, after the publication of their tasks."""
    task_count, key_count = 3_000_000, 50_000
    options = ["--task-count", task_count, "--key-count", key_count, "--task-ns", 1000]
    result = run_under_kills(cluster, "synthetic-search", *options)["result"]
    assert (result["key_count"], result["total_count"]) == (key_count, task_count)


def test_workers_map_the_input_file(cluster):
    path = cluster.directory / "table.bin"
    path.write_bytes(array.array("Q", range(3, 3 * 4000 + 1, 3)).tobytes())
    arguments = ["--table", path, "--task-count", 4000, "--task-us", 3000]
    document = run_under_kills(cluster, "value-search", *arguments)
    assert document["result"]["sum"] == 4 * sum(range(4001))


def test_long_task_splits_for_all_workers(cluster):
    log_path = cluster.directory / "starts"
    log_path.touch()

    def may_kill(pid):
        """Eight kills during one task fail the job by design, and these tasks outlast several kills."""
        starts = [line.split() for line in log_path.read_text().split("\n")[:-1]]
        ranges = [start[2:] for start in starts]
        own_ranges = [start[2:] for start in starts if int(start[0]) == pid]
        return not own_ranges or ranges.count(own_ranges[-1]) < 6

    document = run_under_kills(cluster, "splitting-search", "halve", 15_000, log_path, may_kill=may_kill)
    assert document["result"] == sum(range(15_000))
    assert len(read_started_pids(log_path)) >= 6


def test_finish_ends_the_rounds(cluster):
    log_path = cluster.directory / "starts"
    log_path.touch()
    cluster.program = "splitting-search"
    cluster.start_nodes(2, "finish", 1000, log_path, "--rounds", 3)
    wait_until(lambda: len(read_started_pids(log_path)) >= 4, "tasks on all workers")
    log_path.with_suffix(".gate").touch()
    assert cluster.wait_for_result()["result"] == 3


def test_task_returns_before_the_leave_deadline(cluster):
    log_path = cluster.directory / "starts"
    log_path.touch()
    cluster.program = "splitting-search"
    leaver = cluster.start_node("--leave-timeout-ms", 3000, "deadline", 10**7, log_path, worker_count=1)
    wait_until(lambda: read_started_pids(log_path), "the first task")
    cluster.wait_for_stable_members([leaver, cluster.start_node()])
    cluster.remove_nodes([leaver])
    lines = wait_until(lambda: log_path.read_text().split("\n")[1:-1], "the remainder")
    assert int(lines[0].split()[2]) > 0
    cluster.kill_processes()


def test_status_and_proposals_reach_the_search(cluster):
    cluster.program = "frontier-search"
    cluster.start_node(40, "--prune", "--task-us", 1000)
    cluster.wait_for_status(lambda status: "proven_bound" in status and "incumbent" in status, "the bounds")
    witness = {"index": 2**40 - 1, "padding": ""}
    path = cluster.directory / "witness.json"
    path.write_text("[]")
    cluster.run_tool("propose", path).assert_exit_code(2)
    path.write_text(json.dumps(witness))
    cluster.run_tool("propose", path).assert_exit_code(0)
    cluster.assert_finished({"optimum": 40, "witness": witness})


def test_only_worker_of_a_rejoined_node_is_freed(cluster):
    """The first execution of the root outlasts the eviction of its node."""
    cluster.program = "lifeline-cache-search"
    arguments = ["--control", cluster.directory, "--lease-ms", 1000]
    working_node = cluster.start_node(*arguments, worker_count=1)
    other_nodes = cluster.start_nodes(2, *arguments, worker_count=0)
    cluster.wait_for_stable_members([working_node, *other_nodes])
    wait_until((cluster.directory / "first").exists, "the first execution of the root")
    (worker_pid,) = list_pids_named(working_node, "lifeline-worker")
    cluster.signal_nodes([working_node], signal.SIGSTOP)
    cluster.wait_for_members(other_nodes)
    cluster.signal_nodes([working_node], signal.SIGCONT)
    wait_until((cluster.directory / "repeated").exists, "the repetition of the root")
    assert worker_pid not in working_node.list_session_pids()
    cluster.kill_processes()


def test_output_of_a_reclaimed_child_does_not_count(cluster):
    cluster.program = "lifeline-long-task-search"
    nodes = cluster.start_nodes(3, "count", 8, 1500, cluster.directory / "leaves")
    cluster.wait_for_stable_members(nodes)
    for pid in wait_until(lambda: list_pids_named(nodes[-1], "sleep"), "a child process"):
        kill_process(pid)
    time.sleep(0.3)
    os.killpg(nodes[-1].pid, signal.SIGTERM)
    assert cluster.wait_for_result()["result"] == 8
