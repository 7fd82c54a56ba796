"""The memory of a node fits its limit."""

import contextlib

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from limit_job import mark_heavy_test

from processes import DEFAULT_TIMEOUT_S, wait_until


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


@mark_heavy_test
@mark_known_issue("placement counts neither the buffers of keys nor the growth until its next view", False)
def test_keys_fit_small_nodes_beside_large_ones(cluster):
    limit_mib, state_count = 200 if HAS_TRIGGER else 1000, 50_000_000
    cluster.program = "closure-benchmark"
    for node_limit_mib in [3000] * 3 + [limit_mib] * 3:
        cluster.command_prefix = ["prlimit", f"--rss={node_limit_mib << 20}"]
        cluster.start_node(state_count, worker_count=1).wait_for_event("joined")
    peaks_mib = [0.0]

    def has_ended():
        with contextlib.suppress(OSError, StopIteration):  # A node has exited.
            peaks_mib.extend([node.read_peak_memory_mib() for node in cluster.nodes[3:]])
        return cluster.has_ended()

    wait_until(has_ended, "the result", 5 * DEFAULT_TIMEOUT_S)
    assert cluster.read_result()["result"]["state_count"] == state_count
    peak_mib = max(peaks_mib)
    assert_promise(peak_mib < limit_mib, f"a node takes {peak_mib:.0f} MiB", peak_mib < 2 * limit_mib)
