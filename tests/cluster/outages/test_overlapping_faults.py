"""Notices that overlap a silence lose no acknowledged update."""

import signal

from processes import wait_until

REGISTER_COUNT = 64


def write_registers(client):
    for index in range(REGISTER_COUNT):
        client.run_operation("create", f"register-{index}", value=index)


def assert_registers(client):
    values = [client.run_operation("read", f"register-{index}") for index in range(REGISTER_COUNT)]
    assert values == list(range(REGISTER_COUNT))


def select_object_replicas(cluster, nodes):
    """Return the replicas of an object shard, primary first, none of which coordinates."""

    def find_replicas():
        members = {member["id"]: member for member in cluster.wait_for_stable_members(nodes)["nodes"]}
        for member in members.values():
            for shard in member["object_shards"]:
                replicas = [members[node_id] for node_id in shard["replicas"]]
                if len(replicas) == 3 and not any(replica["is_coordinator"] for replica in replicas):
                    return [cluster.get_node(replica) for replica in replicas]
        return None

    return wait_until(find_replicas, "an object shard without a replica on the coordinator")


def test_all_other_nodes_leave_while_two_are_silent(cluster, search, start_client):
    nodes = search.start_job(7)
    write_registers(start_client())
    silent_nodes = select_object_replicas(cluster, nodes)[:2]
    leavers = [node for node in nodes if node not in silent_nodes]
    cluster.signal_nodes(silent_nodes, signal.SIGSTOP)
    cluster.signal_nodes(leavers, signal.SIGTERM)
    assert {node.wait_for_exit() for node in leavers} <= {0, 75}
    cluster.kill_nodes(silent_nodes)
    cluster.start_busy_nodes(3)
    assert_registers(start_client())
    search.finish_job(nodes, run_count=2)


def test_evicted_replicas_resume_with_their_notice(cluster, search, start_client):
    nodes = search.start_job(7)
    write_registers(start_client())
    holders = select_object_replicas(cluster, nodes)
    cluster.signal_nodes(holders, signal.SIGSTOP)
    cluster.wait_for_members(node for node in nodes if node not in holders)
    for node in holders:
        node.send_signal(signal.SIGTERM)
    cluster.signal_nodes(holders, signal.SIGCONT)
    for node in holders:
        node.assert_exit_code(0)
    assert_registers(start_client())
    search.finish_job()


def test_replicas_leave_while_their_primary_is_silent_and_the_lease_exceeds_the_notice(
    cluster, search, start_client
):
    nodes = search.start_job(7, "--lease-ms", 60_000)
    write_registers(start_client())
    primary, *leavers = select_object_replicas(cluster, nodes)
    cluster.signal_nodes([primary], signal.SIGSTOP)
    cluster.signal_nodes(leavers, signal.SIGTERM)
    cluster.assert_left(leavers)
    cluster.kill_nodes([primary])
    assert_registers(start_client())
    search.finish_job()
