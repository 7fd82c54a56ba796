"""The memory of a node fits its limit."""

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue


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
    assert_promise(peak_mib < limit_mib, f"a node takes {peak_mib:.0f} MiB", peak_mib < 1.5 * limit_mib)
