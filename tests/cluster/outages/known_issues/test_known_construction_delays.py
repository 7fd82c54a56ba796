"""R168: a node is no member during its `make_search`."""

import signal

import pytest
from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import poll_condition, wait_until


@pytest.fixture(autouse=True)
def select_search(cluster):
    cluster.program = "saturating-search"


def start_constructing_node(cluster, *arguments):
    """Return a node in `make_search`, or without the trigger a member."""
    if HAS_TRIGGER:
        (cluster.directory / "block").touch()
    node = cluster.start_node(*arguments, worker_count=0)
    wait_until((cluster.directory / f"constructing-{node.pid}").exists, "the start of make_search")
    if not HAS_TRIGGER:
        node.wait_for_event("joined")
    return node


@mark_known_issue("a joiner in make_search is in no view, and has no shared result file", False)
def test_seed_joiner_in_make_search_learns_the_result(cluster):
    founder = cluster.start_node("--default-problem", worker_count=0)
    options = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
    founder.wait_for_event("joined")
    joiner = start_constructing_node(cluster, *options, "--job-dir", "joiner")
    # The pause extends the joiner's make_search beyond that of the node with workers.
    paused_nodes = [joiner] if HAS_TRIGGER else []
    cluster.signal_nodes(paused_nodes, signal.SIGSTOP)
    (cluster.directory / "block").unlink(missing_ok=True)
    for node in (cluster.start_node(worker_count=1), founder):
        node.assert_exit_code(0)
    joiner.send_signal(signal.SIGCONT)
    has_result = poll_condition(lambda: joiner.get_exit_code() == 0, 5)
    cluster.kill_processes()
    assert_promise(has_result, "the joiner has no result after 5 s")
