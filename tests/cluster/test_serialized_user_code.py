"""A node with worker processes runs reducers, serializers and operations on one thread at a time."""

import pytest


def test_combine_with_static_scratch_memory_is_exact_with_worker_processes(cluster, monkeypatch):
    monkeypatch.setenv("COMBINE_SCRATCH", "1")
    cluster.program = "process-search"
    cluster.start_nodes(3, 14, "--leaf-us", 500, worker_count=2)
    assert cluster.wait_for_result()["result"]["sums"]["leaf_count"] == 2**14


@pytest.mark.parametrize(
    "site, expected_result",
    [
        ("result", 512),
        pytest.param("large_result", 512 * 200, marks=pytest.mark.sanitizer),
        pytest.param("accumulator", 512 * 200, marks=pytest.mark.sanitizer),
        ("operation", sum(range(504, 512))),
    ],
)
def test_node_runs_user_code_on_one_thread_at_a_time(cluster, site, expected_result):
    cluster.program = "scratch-memory-search"
    nodes = cluster.start_nodes(3, site, "--checkpoint-interval-ms", 50, worker_count=3)
    assert cluster.wait_for_result()["result"] == expected_result
    for node in nodes:
        node.assert_exit_code(0)
