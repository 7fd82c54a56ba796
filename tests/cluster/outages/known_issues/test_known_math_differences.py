"""Nodes whose mathematical functions differ give the sequential result, or are refused."""

import json

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

import test_derived_data as derived_data
from processes import wait_until

pytestmark = derived_data.pytestmark


@mark_known_issue("the functions are not compared if make_search has listed floating-point results", False)
def test_function_that_differs_only_in_tasks_changes_no_result(cluster):
    derived_data.start_job(cluster, "task")
    joiner = derived_data.start_node_without_fma(cluster) if HAS_TRIGGER else cluster.start_node()
    wait_until(lambda: not joiner.is_running() or joiner.read_events("first_task"), "a refusal or a task")
    (cluster.directory / "finish").touch()
    result = cluster.wait_for_result()["result"]
    sequential = cluster.run_process(cluster.program, "sequential", "--json", "task", "finish")
    assert_promise(result == json.loads(sequential.read_stdout())["result"], result)
