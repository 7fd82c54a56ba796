"""The limit of the hold on the output of child processes."""

import signal
import time

import pytest

from test_child_processes import LEAF_COUNT, PROGRAM, signal_processes, wait_for_children


@pytest.mark.xfail(reason="output is held for only 1 s after the latest child process", strict=False)
def test_child_that_is_signalled_long_before_its_node_changes_no_result(cluster):
    cluster.program = PROGRAM
    nodes = cluster.start_nodes(3, "count", LEAF_COUNT, 1500, cluster.directory / "leaves")
    cluster.wait_for_stable_members(nodes)
    signal_processes(wait_for_children(nodes[-1]), signal.SIGTERM)
    time.sleep(3)
    signal_processes(nodes[-1].list_session_pids(), signal.SIGTERM)
    assert cluster.wait_for_result()["result"] == LEAF_COUNT
