"""A job gives the sequential result, and neither the runtime nor `check` rejects a correct search."""

import json
import os
import shutil

import pytest
from known_issue import (
    HAS_TRIGGER,
    assert_promise,
    mark_known_issue,
    poll_condition,
    select_typed_search,
    start_script,
    wait_for_blocked_task,
)

from processes import BIN_DIRECTORY


def crash_blocked_task(cluster, script):
    """Return the result document of a job in which one tolerated crash repeats the root task."""
    start_script(cluster, 5, script)
    node = wait_for_blocked_task(cluster)
    cluster.kill_nodes([node] if HAS_TRIGGER else [])
    (cluster.directory / "release").touch()
    return cluster.wait_for_result()


@mark_known_issue("a table entry outlives the rollback of its task, and prunes the repetition", True)
def test_visited_mark_in_a_table_gives_no_wrong_result(cluster):
    document = crash_blocked_task(cluster, "visited_table")
    assert_promise(document["state"] == "failed" or document["result"] == 1, document)


@mark_known_issue("a store of the value that the task has just read does not confirm that value", False)
def test_strict_pruning_by_a_read_survives_a_crash(cluster):
    document = crash_blocked_task(cluster, "strict_pruning")
    assert_promise(document["state"] == "finished", document)
    assert document["result"] == 1


def assert_joiner_is_admitted(cluster):
    joiner = cluster.start_node(worker_count=1)

    def is_decided(status):
        busy_pids = [node["pid"] for node in status["nodes"] if node["task_count"]]
        return not joiner.is_running() or joiner.pid in busy_pids

    cluster.wait_for_status(is_decided, "a refusal or a completed task")
    assert_promise(joiner.is_running(), joiner.read_stderr())
    cluster.kill_processes()


@mark_known_issue("the runtime cannot see which elements the tasks read", True)
def test_node_with_another_unused_array_element_is_admitted(cluster):
    select_typed_search(cluster, "partial_array")
    if HAS_TRIGGER:
        (cluster.directory / "indeterminate").touch()
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    assert_joiner_is_admitted(cluster)


def test_rollback_check_accepts_branch_and_bound_with_optional_keys(cluster):
    select_typed_search(cluster, "keyed_chain")
    for seed in range(1, 9):
        problem = [2 if HAS_TRIGGER else 1, seed]
        process = cluster.run_process(cluster.program, "sequential", "--roll-back", "task", *problem)
        assert_promise("a repeated task has called" not in process.read_stderr(), process.read_stderr())
        process.assert_exit_code(0)


def test_knapsack_packs_more_than_4194304_items(cluster):
    item_count = 4_300_000
    capacity = 4_200_000 if HAS_TRIGGER else 4_100_000
    (cluster.directory / "items").write_text(f"{item_count} {capacity}\n" + "2 1\n1 1\n" * (item_count // 2))
    process = cluster.run_process("lifeline-knapsack", "sequential", "--json", "items", timeout_s=180)
    assert_promise("too_large" not in process.read_stderr(), process.read_stderr())
    assert json.loads(process.read_stdout())["result"]["optimum"] == capacity + item_count // 2


@pytest.mark.skipif(os.geteuid() != 0, reason="a limit of threads for one process needs an unused user id")
def test_nodes_with_a_thread_limit_report_the_result(cluster):
    """A node of 4 workers needs about 17 threads, and starts up to 60 more while tasks wait for the table."""
    task_count = 50_000
    cluster.directory.chmod(0o777)
    cluster.program = shutil.copy(BIN_DIRECTORY / "shared-state-search", cluster.directory)
    token_path = cluster.directory / "token"
    token_path.write_text(os.urandom(32).hex())
    token_path.chmod(0o644)
    for index in range(3):
        user_id = 1_000_000 + 3 * os.getpid() + index
        cluster.command_prefix = ["prlimit", f"--nproc={40 if HAS_TRIGGER else 256}", "setpriv"]
        cluster.command_prefix += [f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]
        arguments = ["--job-dir", f"job-{index}", "--token-file", token_path, "--join-timeout-s", 10]
        arguments += ["--seed", cluster.nodes[0].get_address()] if index else []
        arguments += ["--task-count", task_count, "--value-size", 8, "--key-count", task_count]
        cluster.start_node(*arguments, "--sleep-us", 500, worker_count=4)
    founder = cluster.nodes[0]
    poll_condition(lambda: not founder.is_running(), 60)
    assert_promise(founder.get_exit_code() == 0, founder.read_stderr())
    assert founder.read_stdout().strip() == str(task_count)


@mark_known_issue("the node of worker processes runs combine on several threads", False)
def test_combine_with_static_scratch_memory_is_exact_with_worker_processes(cluster):
    cluster.program = "process-search"
    cluster.command_prefix = ["env", "COMBINE_SCRATCH=1"] if HAS_TRIGGER else []
    cluster.start_nodes(3, 14, "--leaf-us", 500, worker_count=2)
    leaf_count = cluster.wait_for_result()["result"]["sums"]["leaf_count"]
    assert_promise(leaf_count == 2**14, leaf_count)
