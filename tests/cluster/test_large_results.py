"""Results that take longer to combine than a view lasts, and that exceed a piece many times."""

import json
import signal

import pytest

TASK_COUNT = 2_000_000
KEY_COUNT = 2**62  # Every task has its own key, so the map takes 32 MB.
LARGE_MAP = ["--task-count", TASK_COUNT, "--key-count", KEY_COUNT]


def make_map_result(task_count):
    return {
        "index_sum": task_count * (task_count - 1) // 2,
        "key_count": task_count,
        "total_count": task_count,
        "indices": [],
    }


@pytest.mark.sanitizer
def test_map_that_several_workers_share_is_exact(cluster):
    """At 4.8 MB, the map passes through the shared table, the result collector and spliced messages."""
    cluster.program = "synthetic-search"
    task_count = 300_000
    arguments = ["--task-count", task_count, "--key-count", KEY_COUNT, "--task-ns", 20_000]
    cluster.start_nodes(2, *arguments, worker_count=3)
    cluster.assert_finished(make_map_result(task_count))


def test_round_follows_a_large_result(cluster):
    cluster.program = "synthetic-search"
    cluster.start_nodes(2, *LARGE_MAP, "--round-count", 2, worker_count=1)
    document = cluster.assert_finished(make_map_result(TASK_COUNT))
    assert document["statistics"]["task_count"] == 2 * TASK_COUNT


def test_large_map_is_collected_while_snapshots_change_the_view(cluster):
    cluster.program = "synthetic-search"
    cluster.start_nodes(3, *LARGE_MAP, "--task-ns", 1000, "--snapshot-interval-s", 0.01, worker_count=1)
    cluster.assert_finished(make_map_result(TASK_COUNT))
    assert not cluster.list_evicted_nodes()


def test_large_map_survives_a_leave_a_crash_and_a_resume(cluster):
    cluster.program = "synthetic-search"
    nodes = cluster.start_busy_nodes(4, *LARGE_MAP, "--task-ns", 15_000, worker_count=1)
    cluster.wait_for_status(lambda status: status["task_count"] > TASK_COUNT // 8, "a result of 4 MB")
    cluster.remove_nodes(nodes[:1])
    cluster.wait_for_stable_members(nodes[1:])
    cluster.take_snapshot()
    cluster.kill_nodes(nodes[1:])
    nodes = cluster.start_busy_nodes(3, worker_count=1)
    cluster.wait_for_stable_members(nodes)
    cluster.signal_nodes(nodes[:1], signal.SIGKILL)
    cluster.start_node(worker_count=4)
    cluster.assert_finished(make_map_result(TASK_COUNT), run_count=2)
    assert not cluster.list_evicted_nodes()


def test_long_vector_reaches_a_node_and_a_tool_without_the_directory(cluster):
    cluster.program = "synthetic-search"
    task_count = 1_000_000
    (founder,) = cluster.start_busy_nodes(
        1, "--task-count", task_count, "--task-ns", 5000, "--list-indices", worker_count=1
    )
    options = ["--seed", founder.wait_for_event("listening")["detail"]]
    options += ["--token-file", cluster.job_directory / "token"]
    tool = cluster.start_process("lifeline", "wait", *options)
    cluster.start_node(*options, "--job-dir", "private", worker_count=1)
    expected_result = {
        "index_sum": task_count * (task_count - 1) // 2,
        "key_count": 0,
        "total_count": 0,
        "indices": list(range(task_count)),
    }
    cluster.assert_finished(expected_result)
    tool.assert_exit_code(0)
    for text in (tool.read_stdout(), (cluster.directory / "private" / "result.json").read_text()):
        assert json.loads(text)["result"] == expected_result


def select_result_kind(cluster, kind, *arguments):
    """Return the sequential result, for which no task waits."""
    cluster.program = "result-search"
    cluster.command_prefix = ["env", f"RESULT_KIND={kind}"]
    process = cluster.run_process("result-search", "sequential", "--json", *arguments)
    process.assert_exit_code(0)
    return json.loads(process.read_stdout())["result"]


@pytest.mark.parametrize(
    "kind, item_count", [("top-k", 2**22), ("vector", 2**16), ("histogram", 2**20), ("witnesses", 2**18)]
)
def test_large_result_is_exact_after_a_leave_and_a_crash(cluster, kind, item_count):
    """The tasks are long enough for another thread to publish the result during one."""
    arguments = ["--item-count", item_count, "--items-per-task", item_count // 256]
    expected_result = select_result_kind(cluster, kind, *arguments)
    nodes = cluster.start_busy_nodes(5, *arguments, "--task-us", 100_000, "--sleep", worker_count=1)
    cluster.wait_for_status(lambda status: status["task_count"] > 16, "a committed result")
    cluster.remove_nodes(nodes[:1])
    cluster.wait_for_stable_members(nodes[1:])
    cluster.signal_nodes(nodes[1:2], signal.SIGKILL)
    cluster.start_node(worker_count=8)
    cluster.assert_finished(expected_result)
    assert len(cluster.list_evicted_nodes()) <= 1


@pytest.mark.sanitizer
@pytest.mark.parametrize("kind", ["top-k", "witnesses"])
def test_result_that_several_workers_combine_in_memory_is_exact(cluster, kind):
    """Above 256 KiB, workers add to their node's partial sums, and the executor encodes and merges those."""
    arguments = ["--item-count", 2**16, "--items-per-task", 2**9]
    expected_result = select_result_kind(cluster, kind, *arguments)
    options = ["--task-us", 50_000, "--sleep", "--checkpoint-interval-ms", 50]
    cluster.start_nodes(2, *arguments, *options, worker_count=3)
    cluster.assert_finished(expected_result)


def test_array_result_and_tasks_that_exceed_the_stack_limit(cluster):
    arguments = ["--item-count", 4096, "--items-per-task", 512]
    expected_result = select_result_kind(cluster, "array", *arguments)
    assert expected_result == select_result_kind(cluster, "histogram", *arguments)
    cluster.command_prefix = ["prlimit", f"--stack={2 << 20}", "env", "RESULT_KIND=array"]
    options = ["--nodes", 2, "--workers", 2, "--task-us", 50_000, "--sleep"]
    cluster.start_launcher(*options, *arguments).assert_exit_code(0)
    assert cluster.read_result()["result"] == expected_result


def test_dense_result_takes_two_copies_for_each_worker_and_eight_more(cluster):
    arguments = ["--item-count", 2**22, "--items-per-task", 2**11]
    expected_result = select_result_kind(cluster, "vector", *arguments)
    node = cluster.start_node(*arguments, "--task-us", 3000, "--sleep", worker_count=4)
    cluster.assert_finished(expected_result)
    (event,) = node.read_events("finished")
    assert event["statistics"]["peak_resident_bytes"] <= (2 * 4 + 8) * 32e6
