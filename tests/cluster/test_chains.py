"""A search without parallelism stays on one worker."""

import json

import pytest

TASK_COUNT = 400_001


@pytest.mark.parametrize(("node_count", "worker_count"), [(1, 4), (4, 1)])
def test_chain_of_tiny_tasks_is_rarely_split(cluster, node_count, worker_count):
    """Without the delay of splits, there is a publication for every five to ten tasks."""
    layout = ["--nodes", node_count, "--workers", worker_count]
    problem = ["--chain", "--task-ns", 2000, "--task-count", TASK_COUNT]
    process = cluster.run_process("synthetic-search", "run", "--json", *layout, *problem)
    process.assert_exit_code(0)
    document = json.loads(process.read_stdout())
    assert document["result"]["index_sum"] == TASK_COUNT * (TASK_COUNT - 1) // 2
    assert document["statistics"]["publication_count"] < TASK_COUNT / 25
