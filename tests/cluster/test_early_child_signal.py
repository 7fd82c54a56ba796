"""The limit of the hold on the output of child processes."""

import signal
import time

from outages.known_issues.known_issue import assert_promise, mark_known_issue
from test_child_processes import LEAF_COUNT, PROGRAM, signal_processes, wait_for_children


@mark_known_issue("output is held for only 1 s after the latest child process", is_deterministic=False)
def test_child_that_is_signalled_long_before_its_node_changes_no_result(cluster):
    cluster.program = PROGRAM
    nodes = cluster.start_nodes(3, "count", LEAF_COUNT, 1500, cluster.directory / "leaves")
    cluster.wait_for_stable_members(nodes)
    signal_processes(wait_for_children(nodes[-1]), signal.SIGTERM)
    time.sleep(3)
    signal_processes(nodes[-1].list_session_pids(), signal.SIGTERM)
    document = cluster.wait_for_result()
    assert document["state"] == "finished", document
    # A killed child counts 1,000 instead of 1.
    surplus = document["result"] - LEAF_COUNT
    assert_promise(surplus == 0, f"the result is {document['result']}", surplus in (999, 2 * 999))
