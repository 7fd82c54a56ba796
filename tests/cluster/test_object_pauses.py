"""Large states and slow user code in shared objects must not pause the thread that answers pings.

A node reports the most CPU time that this thread has used between two polls, so waits for a CPU do not count.
"""

import signal

import pytest

from processes import wait_until

# A tenth of the lease. The goal is 50 ms, but page faults take longer on a loaded host.
MAX_PAUSE_S = 0.2
WORKLOADS = {
    "large_accumulator": ["--workload", "histogram", "--keys", 900_000],
    "many_accumulators": ["--workload", "accumulators", "--keys", 1_000_000],
    "large_table": ["--workload", "table", "--keys", 1_000_000],
    "large_values": ["--workload", "values", "--keys", 24_000, "--value-size", 4_000_000],
    "slow_combine": ["--workload", "slow-combine", "--keys", 1000, "--combine-ms", 400],
}


def read_longest_pause_s(nodes):
    return max(
        event["statistics"]["longest_network_pause_seconds"]
        for node in nodes
        for name in ("left", "run_ended", "finished")
        for event in node.read_events(name)
    )


@pytest.mark.parametrize("workload", WORKLOADS)
def test_updates_learners_relocation_snapshot_and_restore(cluster, workload, record_property):
    cluster.program = "object-workload-search"
    release_file = cluster.directory / "release"
    arguments = [*WORKLOADS[workload], "--release-file", release_file]
    first_nodes = cluster.start_nodes(2, *arguments)
    wait_until((cluster.directory / "release.waiting").exists, "the end of the updates")

    joiner = cluster.start_node(*arguments)
    cluster.wait_for_members([*first_nodes, joiner])
    cluster.remove_nodes(first_nodes[:1])
    cluster.signal_nodes([joiner], signal.SIGINT)
    wait_until(lambda: not any(node.is_running() for node in cluster.nodes), "the suspension")
    suspended_nodes = list(cluster.nodes)

    release_file.touch()
    cluster.start_nodes(2, *arguments)
    document = cluster.wait_for_result()
    assert (document["state"], document["statistics"]["run_count"]) == ("finished", 2), document
    for node in set(cluster.nodes) - set(suspended_nodes):
        node.assert_exit_code(0)
    assert not cluster.list_evicted_nodes()
    record_property("longest_pause_ms", read_longest_pause_s(cluster.nodes) * 1000)
    assert read_longest_pause_s(cluster.nodes) < MAX_PAUSE_S
