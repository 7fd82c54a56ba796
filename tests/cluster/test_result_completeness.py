"""A job that prints less than was asked for says so."""

import json
import signal

import pytest


@pytest.mark.parametrize("witness_size", [20_000, 150_000])
def test_suspended_job_lists_all_of_its_best_solutions(cluster, witness_size):
    """The smaller list fits the reports of a running job, and the larger one only the last report."""
    cluster.program = "frontier-search"
    options = ["--best", 40, "--witness-size", witness_size, "--task-us", 20_000]
    nodes = cluster.start_nodes(2, 40, *options, worker_count=1)
    cluster.wait_for_members(nodes)
    status = cluster.wait_for_status(
        lambda status: len(status.get("solutions", [])) == 40 or "is_truncated" in status, "a long list"
    )
    assert status.get("is_truncated", False) == (witness_size > 100_000)
    cluster.wait_for_status(lambda status: status["task_count"] > 300, "more leaves than the list holds")
    cluster.signal_nodes(nodes, signal.SIGTERM)
    for node in nodes:
        node.wait_for_exit()
    status = json.loads(cluster.run_tool("status", "--json").read_stdout())
    assert len(status["solutions"]) == 40 and "is_truncated" not in status


@pytest.mark.parametrize("command", ["run", "sequential"])
@pytest.mark.parametrize("has_failure", [False, True])
def test_failed_instances_are_announced(cluster, command, has_failure):
    path = cluster.directory / "instances.txt"
    path.write_text(f"5\n{'7 --fault task' if has_failure else '4'}\n6\n")
    process = cluster.run_process("instance-search", command, "--json", "--instances", path)
    process.assert_exit_code(0)
    assert json.loads(process.read_stdout())["result"]["failed_count"] == has_failure
    assert process.read_stderr().count("1 of the 3 instances failed") == has_failure
    assert has_failure or "failed" not in process.read_stderr()
