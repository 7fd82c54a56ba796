"""No healthy node is evicted."""

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import poll_condition
from scripted_job import list_events


@mark_known_issue("the network thread copies a whole task at once", False)
def test_very_large_task_evicts_no_node(cluster):
    """With the default lease, this takes tasks of about 2 GiB."""
    cluster.program = "value-search"
    task_size = 300 << 20 if HAS_TRIGGER else 1 << 20
    arguments = ["--task-count", 2, "--task-size", task_size, "--task-us", 3_000_000, "--lease-ms", 250]
    cluster.start_nodes(3, *arguments, worker_count=1)
    poll_condition(lambda: cluster.has_ended() or list_events(cluster, "evicted"), 30)
    assert_promise(cluster.has_ended() and not list_events(cluster, "evicted"), "an eviction, or no result")
