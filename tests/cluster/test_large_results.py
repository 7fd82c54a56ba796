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
