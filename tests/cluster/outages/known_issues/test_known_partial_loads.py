"""A job that resumes on nodes whose memory holds only some of its pending tasks."""

import signal

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from limit_job import get_call_count, select_limit_search

from processes import wait_until

LEAF_COUNT = 4000
PAYLOAD_SIZE = 50_000


def resume_with_limit(cluster, is_memory_limited, *arguments):
    """Return the only node of the second run, once it has run tasks. Four shards hold 200 MB of those."""
    select_limit_search(cluster, "leaves")
    options = [LEAF_COUNT, "--payload-size", PAYLOAD_SIZE, "--leaf-ms", 500, "--lease-ms", 10_000]
    nodes = cluster.start_nodes(4, *options, worker_count=1)
    cluster.wait_for_stable_members(nodes)
    (cluster.directory / "start").touch()
    cluster.wait_for_tasks(nodes)
    cluster.signal_nodes(nodes[:1], signal.SIGINT)
    for node in nodes:
        node.assert_exit_code(75)
    call_count = get_call_count(cluster, "leaves")
    cluster.command_prefix += ["prlimit", "--rss=240000000"] * is_memory_limited
    node = cluster.start_node(*arguments, worker_count=1)
    wait_until(lambda: get_call_count(cluster, "leaves") > call_count, "a task of the second run")
    return node


def test_time_limit_ends_a_run_that_cannot_load_all_shards(cluster):
    node = resume_with_limit(cluster, True, "--time-limit-s", 20)
    node.assert_exit_code(75)
    assert "waiting for more nodes" in node.read_stderr()
    assert "the job is suspended: --time-limit-s has expired; snapshot 1 of run 1" in node.read_stderr()


@mark_known_issue("a snapshot needs a replica of every shard", False)
def test_run_that_cannot_load_all_shards_saves_its_work(cluster):
    node = resume_with_limit(cluster, HAS_TRIGGER, "--snapshot-interval-s", 1)
    wait_until(
        lambda: node.read_events("snapshot_saved") or "waiting for more nodes" in node.read_stderr(),
        "a snapshot or a warning",
    )
    assert_promise(node.read_events("snapshot_saved"), node.read_stderr(), has_known_symptom=True)
