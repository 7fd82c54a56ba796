"""The memory of a node fits its limit."""

import pytest
from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import poll_condition


@mark_known_issue("the memory of the requests in transit has no bound that follows the limit", False)
def test_table_that_is_filled_at_full_speed_fits_while_nodes_join(cluster):
    """The founder is the primary of every object shard until the joiners have their copies."""
    limit_mib, key_count = 200, 1500 if HAS_TRIGGER else 15
    cluster.program = "shared-state-search"
    cluster.command_prefix = ["prlimit", f"--rss={limit_mib << 20}"]
    arguments = ["--value-size", 100_000, "--key-count", key_count, "--sleep-us", 100]
    cluster.wait_for_members(cluster.start_nodes(1, *arguments, worker_count=4))
    nodes = cluster.nodes[:1] + cluster.start_nodes(11, worker_count=4)
    cluster.wait_for_members(nodes)
    cluster.wait_for_status(
        lambda status: sum(node["object_count"] for node in status["nodes"]) >= key_count * 0.8, "the table"
    )
    peak_mib = max(node.read_peak_memory_mib() for node in nodes)
    assert peak_mib < 1.5 * limit_mib, "the updates are not paced"
    assert_promise(peak_mib < limit_mib, f"a node takes {peak_mib:.0f} MiB")


@mark_known_issue("the placement of replicas ignores `ulimit -d` and `ulimit -v`", False)
@pytest.mark.parametrize("resource, limit_mib", [("data", 192), ("as", 448)])
def test_joiners_with_a_mapping_limit_get_only_the_replicas_that_fit(cluster, resource, limit_mib):
    """Without the trigger, the joiners also have a limit on resident memory, which placement reads."""
    cluster.program = "shared-state-search"
    cluster.start_busy_nodes(1, "--value-size", 100_000, "--key-count", 3000, "--sleep-us", 5000)
    cluster.wait_for_status(lambda status: status["nodes"][0]["object_count"] == 3000, "a table of 300 MB")
    cluster.command_prefix = ["prlimit", f"--{resource}={limit_mib << 20}", f"--stack={8 << 20}", "--core=0"]
    cluster.command_prefix += [] if HAS_TRIGGER else [f"--rss={64 << 20}"]
    joiners = cluster.start_nodes(2, worker_count=2)
    errors = poll_condition(lambda: [node.read_stderr() for node in joiners if not node.is_running()], 10)
    assert_promise(not errors, f"a joiner has exited: {errors}")
