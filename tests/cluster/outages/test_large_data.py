"""Tasks, keys, solutions and errors of any size evict no node. tests/unit/protocol/large_value_test.cpp shows
in each run of the suite that the network thread copies none of them."""

import signal

import pytest

from known_issues.limit_job import get_call_count, mark_heavy_test, select_limit_search
from processes import DEFAULT_TIMEOUT_S, poll_condition, wait_until
from scripted_job import list_events

pytestmark = pytest.mark.usefixtures("kill_remaining_processes")


def start_leaves(cluster, node_count, *arguments):
    select_limit_search(cluster, "leaves")
    nodes = cluster.start_nodes(node_count, *arguments, worker_count=1)
    cluster.wait_for_stable_members(nodes)
    (cluster.directory / "start").touch()
    return nodes


def run_without_eviction(cluster, node_count, *arguments):
    """Return the result document."""
    start_leaves(cluster, node_count, *arguments)
    poll_condition(lambda: cluster.has_ended() or list_events(cluster, "evicted"), 3 * DEFAULT_TIMEOUT_S)
    assert not list_events(cluster, "evicted")
    return cluster.wait_for_result()


@pytest.mark.parametrize("options", [[], ["--keys"], ["--keys", "--payload-in-key"]], ids=" ".join)
def test_large_tasks_and_solutions_survive_a_leave_and_a_restart(cluster, options):
    leaf_count, solution_count = 12, 200_000
    options = [*options, "--payload-size", 5 << 20, "--leaf-ms", 500, "--blocked-task"]
    options += ["--solution-count", solution_count, "--solutions", "solutions.jsonl"]
    nodes = start_leaves(cluster, 3, leaf_count, *options)
    wait_until(lambda: get_call_count(cluster, "blocked") and get_call_count(cluster, "leaves"), "a leaf")
    nodes.append(cluster.start_node(worker_count=1))
    nodes[-1].wait_for_event("joined")
    cluster.take_snapshot()
    cluster.signal_nodes(nodes[:1], signal.SIGTERM)
    nodes[0].wait_for_exit()
    cluster.kill_nodes(nodes[1:])
    (cluster.directory / "release").touch()
    cluster.start_nodes(2, worker_count=1)
    assert cluster.wait_for_result()["result"] == leaf_count
    numbers = sorted(map(int, (cluster.directory / "solutions.jsonl").read_text().split()))
    assert numbers == list(range(leaf_count * solution_count))


def test_size_of_a_task_is_not_limited_by_the_lease(cluster):
    document = run_without_eviction(cluster, 1, 3, "--payload-size", 30 << 20, "--lease-ms", 100)
    assert document["result"] == 3


def test_long_exception_text_is_shortened(cluster):
    error = run_without_eviction(cluster, 3, 1, "--error-size", 50 << 20)["error"]
    assert error.startswith("a task threw an exception: first") and error.endswith("last")
    assert len(error) < 140_000 and " bytes omitted] " in error


def test_tasks_behind_a_long_task_reach_a_joiner_with_a_solution_file(cluster):
    leaf_count = 100
    options = ["--chain-length", 1_000_000, "--blocked-task", "--solution-count", 1]
    start_leaves(cluster, 1, leaf_count, *options, "--solutions", "solutions.jsonl")
    wait_until(lambda: get_call_count(cluster, "blocked"), "the long task")
    cluster.start_node(worker_count=1)
    wait_until(lambda: get_call_count(cluster, "leaves") >= leaf_count, "the tasks behind the long one")
    (cluster.directory / "release").touch()
    assert cluster.wait_for_result()["result"] == leaf_count
    assert sorted(map(int, (cluster.directory / "solutions.jsonl").read_text().split())) == list(
        range(leaf_count)
    )


@mark_heavy_test
def test_task_with_very_many_solutions_evicts_no_node(cluster):
    solution_count = 120_000_000
    options = ["--solution-count", solution_count, "--solutions", "solutions.jsonl"]
    document = run_without_eviction(cluster, 3, 1, *options, "--lease-ms", 1000)
    assert (document["result"], document["solutions"]["line_count"]) == (1, solution_count)


@mark_heavy_test
def test_several_large_tasks_evict_no_node(cluster):
    options = ["--payload-size", 75_000_000, "--leaf-ms", 2000, "--lease-ms", 500]
    assert run_without_eviction(cluster, 5, 8, *options)["result"] == 8


@mark_heavy_test
@pytest.mark.parametrize("options", [[], ["--keys"], ["--keys", "--payload-in-key"]], ids=" ".join)
def test_very_large_task_evicts_no_node(cluster, options):
    options = [*options, "--payload-size", 256 << 20, "--leaf-ms", 2000, "--lease-ms", 500]
    assert run_without_eviction(cluster, 5, 2, *options)["result"] == 2
