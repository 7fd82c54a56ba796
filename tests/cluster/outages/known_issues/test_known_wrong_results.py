"""A job gives the sequential result, and neither the runtime nor `check` rejects a correct search."""

import json
import os
import shutil
import signal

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

from processes import BIN_DIRECTORY, wait_until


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


def finish_with_joiner(cluster):
    """Return the result of `private_weight` after a new node was refused or has run a task."""
    joiner = cluster.start_node(worker_count=1)
    wait_until(lambda: not joiner.is_running() or joiner.read_events("first_task"), "a refusal or a task")
    (cluster.directory / "accelerate").touch()
    return cluster.wait_for_result()["result"]


@pytest.mark.parametrize("has_founder_variable", [True, False])
def test_node_with_other_environment_in_private_fields_changes_no_result(
    cluster, monkeypatch, has_founder_variable
):
    select_typed_search(cluster, "private_weight")
    if has_founder_variable:
        monkeypatch.setenv("WEIGHT", "1")
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    monkeypatch.setenv("WEIGHT", "1000")
    assert finish_with_joiner(cluster) == 2**16


def test_nodes_with_an_equal_file_and_other_machine_variables_are_admitted(cluster, monkeypatch):
    select_typed_search(cluster, "private_weight")
    (cluster.directory / "weight").write_text("1")
    cluster.start_busy_nodes(2, "--default-problem", worker_count=1)
    monkeypatch.setenv("TMPDIR", str(cluster.directory))
    monkeypatch.setenv("SLURM_JOB_ID", "2")
    cluster.wait_for_tasks([cluster.start_node(worker_count=1)])
    (cluster.directory / "accelerate").touch()
    assert cluster.wait_for_result()["result"] == 2**16


def test_node_with_other_private_derived_data_changes_no_result(cluster):
    select_typed_search(cluster, "private_weight")
    (cluster.directory / "weight").write_text("1")
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    (cluster.directory / "weight").write_text("1000")
    assert finish_with_joiner(cluster) == 2**16


def test_node_with_another_file_that_it_removes_changes_no_result(cluster):
    select_typed_search(cluster, "private_weight")
    (cluster.directory / "weight.temporary").write_text("1")
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    (cluster.directory / "weight.temporary").write_text("1000")
    assert finish_with_joiner(cluster) == 2**16


@pytest.mark.parametrize(
    "changes",
    [
        {"cost": ""},
        {"weight": "2", "cost": "3"},
        {"packed_cost_a": "100"},
        {"packed_cost_b": "0", "weight": "4"},
        {"threaded_cost": "100"},
    ],
    ids=["empty", "exchanged", "overwritten", "repeated", "threaded"],
)
def test_node_with_one_of_several_files_changed_changes_no_result(cluster, changes):
    def write_files(files):
        for name, text in files.items():
            (cluster.directory / name).write_text(text)

    select_typed_search(cluster, "private_weight")
    write_files(
        {"weight": "3", "cost": "2", "packed_cost_a": "0", "packed_cost_b": "00", "threaded_cost": "0"}
    )
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    write_files(changes)
    assert finish_with_joiner(cluster) == 2**16


def test_node_with_other_contents_of_equal_size_in_a_reused_file_changes_no_result(cluster):
    select_typed_search(cluster, "private_weight")
    for name in ("packed_cost_a", "packed_cost_b"):
        (cluster.directory / name).write_text("0")
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    (cluster.directory / "packed_cost_b").write_text("1")
    assert finish_with_joiner(cluster) == 2**16


def test_node_that_loads_a_cache_which_the_founder_has_filled_is_admitted(cluster):
    select_typed_search(cluster, "private_weight")
    (cluster.directory / "weight.filled").touch()
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    cluster.wait_for_tasks([cluster.start_node(worker_count=1)])
    (cluster.directory / "accelerate").touch()
    assert cluster.wait_for_result()["result"] == 2**16


def test_other_files_of_a_thread_do_not_end_the_comparison(cluster):
    select_typed_search(cluster, "private_weight")
    (cluster.directory / "weight").write_text("1")
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    (cluster.directory / "weight").write_text("1000")
    (cluster.directory / "threaded_cost").write_text("0")
    assert finish_with_joiner(cluster) == 2**16


def assert_joiner_is_admitted(cluster):
    joiner = cluster.start_node(worker_count=1)

    def is_decided(status):
        busy_pids = [node["pid"] for node in status["nodes"] if node["task_count"]]
        return not joiner.is_running() or joiner.pid in busy_pids

    cluster.wait_for_status(is_decided, "a refusal or a completed task")
    assert_promise(joiner.is_running(), joiner.read_stderr())
    cluster.kill_processes()


def test_node_that_unpacks_equal_inputs_in_another_order_is_admitted(cluster):
    select_typed_search(cluster, "private_weight")
    paths = [cluster.directory / "packed_cost_a", cluster.directory / "packed_cost_b"]
    for path, text in zip(paths, ["0", "00"]):
        path.write_text(text)
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    for path, text in zip(paths, ["00", "0"]):
        path.write_text(text)
    assert_joiner_is_admitted(cluster)


@mark_known_issue("a file that one node reads and another misses may have changed a private field", True)
def test_node_whose_thread_reads_a_further_file_without_effect_is_admitted(cluster):
    select_typed_search(cluster, "private_weight")
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    if HAS_TRIGGER:
        (cluster.directory / "threaded_cost").write_text("0")
    assert_joiner_is_admitted(cluster)


@mark_known_issue("the runtime cannot see which elements the tasks read", True)
def test_node_with_another_unused_array_element_is_admitted(cluster):
    select_typed_search(cluster, "partial_array")
    if HAS_TRIGGER:
        (cluster.directory / "indeterminate").touch()
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    assert_joiner_is_admitted(cluster)


def test_node_whose_thread_prefetches_other_files_is_admitted(cluster):
    start_weighted_founder(cluster, {"prefetched_a": "1"})
    (cluster.directory / "prefetched_a").rename(cluster.directory / "prefetched_b")
    assert_joiner_is_admitted(cluster)


@pytest.mark.parametrize("old_text", ["", "outdated"])
def test_node_that_loads_a_cache_which_the_founder_has_reloaded_is_admitted(cluster, old_text):
    start_weighted_founder(cluster, {"weight.reloaded": old_text})
    assert_joiner_is_admitted(cluster)


def test_node_that_writes_a_log_into_an_empty_file_is_admitted(cluster):
    start_weighted_founder(cluster, {"empty_log": ""})
    (cluster.directory / "empty_log").write_text("")
    assert_joiner_is_admitted(cluster)


def test_child_that_make_search_forks_during_a_read_can_open_a_file(cluster):
    select_typed_search(cluster, "private_weight")
    with (cluster.directory / "large").open("w") as file:
        file.truncate(60 << 20)
    (cluster.directory / "accelerate").touch()
    cluster.start_nodes(1, "--default-problem", worker_count=1)[0].assert_exit_code(0)


@pytest.mark.parametrize("size", [1, 2**27])
def test_closing_a_file_in_make_search_releases_its_lock(cluster, size):
    select_typed_search(cluster, "private_weight")
    with (cluster.directory / "weight.lock").open("w") as file:
        file.truncate(size)
    (cluster.directory / "accelerate").touch()
    cluster.start_nodes(1, "--default-problem", worker_count=1)[0].assert_exit_code(0)
    assert cluster.read_result()["result"] == 2**16


def start_weighted_founder(cluster, files):
    select_typed_search(cluster, "private_weight")
    for name, text in files.items():
        (cluster.directory / name).write_text(text)
    return cluster.start_busy_nodes(1, "--default-problem", worker_count=1)[0]


@pytest.mark.parametrize("is_input_read", [True, False])
@pytest.mark.parametrize("old_files", [{}, {"weight.cache": "outdated"}], ids=["missing", "outdated"])
def test_node_that_loads_a_cache_of_the_input_is_admitted(cluster, monkeypatch, old_files, is_input_read):
    monkeypatch.setenv("CACHE_PATH", "weight.cache")
    start_weighted_founder(cluster, {"weight": "1", **old_files})
    if is_input_read:
        (cluster.directory / "read_input").touch()
    else:
        (cluster.directory / "weight").unlink()
    cluster.wait_for_tasks([cluster.start_node(worker_count=1)])
    (cluster.directory / "accelerate").touch()
    assert cluster.wait_for_result()["result"] == 2**16


def test_node_that_loads_a_cache_and_another_input_changes_no_result(cluster, monkeypatch):
    monkeypatch.setenv("CACHE_PATH", "weight.cache")
    start_weighted_founder(cluster, {"weight": "1"})
    (cluster.directory / "weight").write_text("1000")
    (cluster.directory / "read_input").touch()
    assert finish_with_joiner(cluster) == 2**16


@pytest.mark.parametrize(
    "name",
    ["weight", "cost_2", "part_" + "x" * 190]
    + [f"{prefix}_cost" for prefix in ["optional", "accessible", "stat", "threaded", "appended"]],
    ids=lambda name: name[:15],
)
def test_node_without_the_file_of_its_private_fields_changes_no_result(cluster, name):
    start_weighted_founder(cluster, {"weight": "1001", "cost_1": "0", "part_": "0", name: "500"})
    (cluster.directory / name).unlink()
    assert finish_with_joiner(cluster) == (500 if name == "weight" else 501) * 2**16


def test_node_with_a_file_that_the_founder_lacks_changes_no_result(cluster):
    start_weighted_founder(cluster, {})
    (cluster.directory / "weight").write_text("1000")
    assert finish_with_joiner(cluster) == 2**16


@pytest.mark.parametrize("name", ["appended_cost", "consumed_cost"])
def test_node_with_another_file_that_it_opens_for_writing_changes_no_result(cluster, name):
    start_weighted_founder(cluster, {"weight": "3", name: "2"})
    (cluster.directory / name).write_text("0")
    assert finish_with_joiner(cluster) == 2**16


def test_resumed_job_refuses_a_node_without_the_file_of_its_private_fields(cluster):
    founder = start_weighted_founder(cluster, {"weight": "1000"})
    founder.send_signal(signal.SIGINT)
    founder.assert_exit_code(75)
    (cluster.directory / "accelerate").touch()
    (cluster.directory / "weight").unlink()
    node = cluster.start_node(worker_count=1)
    node.assert_exit_code(1)
    assert "the file `weight`" in node.read_stderr()
    (cluster.directory / "weight").write_text("1000")
    cluster.start_node(worker_count=1).assert_exit_code(0)
    assert cluster.read_result()["result"] == 1000 * 2**16


@mark_known_issue("a node that lists a directory never looks up the missing file", True)
def test_node_with_another_directory_listing_in_private_fields_changes_no_result(cluster):
    start_weighted_founder(cluster, {"weight": "3", "listed_cost": "2"})
    if HAS_TRIGGER:
        (cluster.directory / "listed_cost").unlink()
    result = finish_with_joiner(cluster)
    assert_promise(result == 2**16, result)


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
