"""A node that derives other data than the job is refused. A node on which it is equal takes part."""

import json
import platform
import signal
from pathlib import Path

import pytest

# glibc then selects the mathematical functions of a processor without FMA.
WITHOUT_FMA = ["/usr/bin/env", "GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-FMA4"]
EXPECTED_RESULT = {"sum": sum(range(1 << 15))}

pytestmark = pytest.mark.skipif(
    platform.machine() != "x86_64" or " fma " not in Path("/proc/cpuinfo").read_text(),
    reason="needs an x86-64 processor with FMA",
)


def start_job(cluster, source):
    cluster.program = "lifeline-derived-search"
    return cluster.start_busy_nodes(2, source, cluster.directory / "finish")


def start_node_without_fma(cluster, *arguments):
    cluster.command_prefix = WITHOUT_FMA
    node = cluster.start_node(*arguments)
    cluster.command_prefix = []
    return node


def assert_refused(node):
    node.assert_exit_code(1)
    assert "refused: this node computes differently from the job" in node.read_stderr()
    assert not node.read_events("joined")


@pytest.mark.parametrize("source", ["vector", "environment", "flag", "private", "global", "static"])
def test_joiner_with_other_data_is_refused(cluster, source):
    start_job(cluster, source)
    joiner = start_node_without_fma(cluster)
    assert_refused(joiner)
    (cluster.directory / "finish").touch()
    cluster.assert_finished(EXPECTED_RESULT, failed_nodes=[joiner])


def test_function_that_differs_only_in_tasks_changes_no_result(cluster):
    start_job(cluster, "task")
    joiner = start_node_without_fma(cluster)
    assert_refused(joiner)
    (cluster.directory / "finish").touch()
    sequential = cluster.run_process(cluster.program, "sequential", "--json", "task", "finish")
    cluster.assert_finished(json.loads(sequential.read_stdout())["result"], failed_nodes=[joiner])


@pytest.mark.parametrize("source", ["robust", "declared"])
def test_joiner_with_equal_data_takes_part(cluster, source):
    start_job(cluster, source)
    cluster.wait_for_tasks([start_node_without_fma(cluster)])
    (cluster.directory / "finish").touch()
    cluster.assert_finished(EXPECTED_RESULT)


def test_snapshot_is_kept_for_a_node_with_equal_data(cluster):
    nodes = start_job(cluster, "vector")
    cluster.signal_nodes(nodes, signal.SIGINT)
    for node in nodes:
        node.assert_exit_code(75)
    (cluster.directory / "finish").touch()
    refused_node = start_node_without_fma(cluster, "--leave-timeout-ms", 2000)
    assert_refused(refused_node)
    cluster.start_node()
    cluster.assert_finished(EXPECTED_RESULT, failed_nodes=[*nodes, refused_node], run_count=3)


def test_geometric_tree_runs_on_mixed_processors(cluster):
    cluster.start_busy_nodes(1, "--tree", "T1", "--task-duration-us", 100, worker_count=1)
    cluster.wait_for_tasks([start_node_without_fma(cluster)])
    cluster.kill_processes()
