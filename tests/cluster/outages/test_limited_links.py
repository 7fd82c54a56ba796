"""A closure that saturates its links costs only time."""

import pytest

from test_unique_tasks import compute_result

MEMBER_COUNT = 10
STATE_COUNT = 1_000_000


def start_saturating_closure(cluster, network, *options):
    """Return the nodes once the links are saturated. These need 6 s for the closure's bytes."""
    cluster.program = "closure-benchmark"
    network.search.get_arguments = lambda: [STATE_COUNT, *options]
    for host in network.namespaces.hosts:
        network.namespaces.set_link_capacity(host, bytes_per_second=2_000_000, packets_per_second=2000)
    nodes = [network.start_node() for _ in range(MEMBER_COUNT)]
    cluster.wait_for_status(lambda status: status["task_count"] >= STATE_COUNT // 20, "the first tasks")
    return nodes


@pytest.mark.parametrize("options", [[], ["--zipf"]], ids=["uniform", "hot_keys"])
def test_saturated_links_evict_no_node(cluster, network, options):
    start_saturating_closure(cluster, network, *options)
    cluster.assert_finished(compute_result(STATE_COUNT))
    assert cluster.list_evicted_nodes() == []


def test_saturated_closure_is_exact_through_a_leave_a_join_and_a_crash(cluster, network):
    nodes = start_saturating_closure(cluster, network)
    network.start_node()
    cluster.kill_nodes(nodes[-1:])
    cluster.remove_nodes(nodes[:1])
    cluster.assert_finished(compute_result(STATE_COUNT))
    assert cluster.list_evicted_nodes() == []
