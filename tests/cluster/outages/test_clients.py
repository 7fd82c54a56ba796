"""What an external client wrote or read is never silently taken back."""

import signal
import time

import pytest

from processes import wait_until

OBJECT_COUNT = 200


def get_seed_options(cluster, node):
    return ["--seed", node.get_address(), "--token-file", cluster.job_directory / "token"]


@pytest.mark.parametrize("end", ["snapshot_and_kill", "interrupt", "leave"])
def test_saved_write_survives_and_needs_no_restart_command(cluster, search, start_client, end):
    nodes = search.start_job(5)
    client = start_client()
    client.run_operation("create", "x", value=1)
    client.run_operation("write", "x", value=2)
    if end == "snapshot_and_kill":
        cluster.take_snapshot()
        cluster.kill_nodes(nodes)
    else:
        cluster.signal_nodes(*((nodes[:1], signal.SIGINT) if end == "interrupt" else (nodes, signal.SIGTERM)))
    for node in nodes:
        node.wait_for_exit()
    cluster.start_busy_nodes(3)
    assert start_client().run_operation("read", "x") == 2
    search.finish_job(nodes, run_count=2)


@pytest.mark.parametrize("has_shared_directory", [True, False])
def test_survivors_do_not_restart_past_a_write(cluster, search, start_client, has_shared_directory):
    nodes = cluster.start_busy_nodes(1, *search.get_arguments(), "--replicas", 1, "--recovery-timeout-s", 3)
    for index in range(4):
        private_options = [*get_seed_options(cluster, nodes[0]), "--job-dir", f"private-{index}"]
        nodes += cluster.start_busy_nodes(1, *([] if has_shared_directory else private_options))
    cluster.wait_for_status(lambda status: all(node["is_voter"] for node in status["nodes"]), "five voters")
    start_client().run_operation("create", "x", value=1)
    cluster.kill_nodes([nodes.pop()])
    status = cluster.wait_for_status(lambda status: status["run_count"] > 1, "a new run")
    assert start_client().run_operation("read", "x") == 1
    search.finish_job(run_count=status["run_count"])


def test_superseded_run_serves_no_client(cluster, search, start_client):
    """Run 1 is intact when it continues, and its client is still connected."""
    old_nodes = search.start_job(3)
    old_client = start_client(*get_seed_options(cluster, old_nodes[0]))
    old_client.run_operation("create", "x", value=1)
    cluster.take_snapshot()
    cluster.signal_nodes(old_nodes, signal.SIGSTOP)
    old_client.process.send_signal(signal.SIGSTOP)
    new_nodes = cluster.start_nodes(3, "--recovery-timeout-s", 3)
    wait_until(lambda: all(node.read_events("first_task") for node in new_nodes), "the second run")
    start_client().run_operation("write", "x", value=2)
    old_client.send_request("read", "x")
    old_client.process.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    cluster.signal_nodes(old_nodes, signal.SIGCONT)
    reply = old_client.read_reply()
    assert reply is None or not reply["ok"] or reply["value"] == 2, reply
    cluster.wait_for_progress(old_nodes + new_nodes)
    assert start_client().run_operation("read", "x") == 2
    search.finish_job(run_count=2)


def test_isolated_home_serves_no_stale_value(cluster, search, network, start_client):
    nodes = network.start_job(5)
    home = cluster.get_coordinator()
    other_node = next(node for node in nodes if node is not home)
    bridge_prefix = cluster.command_prefix
    clients = []
    for node in (home, other_node):
        cluster.command_prefix = network.namespaces.get_command_prefix(network.hosts[node])
        clients.append(start_client(*get_seed_options(cluster, node)))
    cluster.command_prefix = bridge_prefix
    isolated_client, majority_client = clients
    isolated_client.run_operation("create", "x", value=1, home=home.get_node_id())
    network.split_nodes([home])
    majority_client.run_operation("write", "x", value=2)
    isolated_client.send_request("read", "x")
    assert isolated_client.read_reply(timeout_s=3) is None
    network.repair_links()
    assert isolated_client.read_reply()["value"] == 2
    cluster.wait_for_progress(nodes)
    search.finish_job()


@pytest.mark.parametrize("victim_role", ["source", "target", "none"])
def test_acknowledged_updates_survive_a_crash_during_a_move(cluster, search, start_client, victim_role):
    """The home leaves together with a backup neighbor, while increments are outstanding."""
    search.start_job(7)
    members = {member["id"]: member for member in cluster.get_status()["nodes"]}
    home = members[max(members)]
    source = cluster.get_node(home)
    other_leaver, target = (cluster.get_node(members[id]) for id in home["backup_neighbors"][:2])
    client = start_client()
    for index in range(OBJECT_COUNT):
        client.run_operation("create", f"x/{index}", value=index, home=home["id"])
    for index in range(OBJECT_COUNT):
        client.send_request("fetch_add", f"x/{index}", value=1000)
        if index == OBJECT_COUNT // 2:
            cluster.signal_nodes([source, other_leaver], signal.SIGTERM)
    victims = {"source": [source], "target": [target], "none": []}[victim_role]
    for victim in victims:
        victim.send_signal(signal.SIGKILL)
    assert sorted(client.read_reply()["value"] for _ in range(OBJECT_COUNT)) == list(range(OBJECT_COUNT))
    cluster.assert_left(node for node in (source, other_leaver) if node not in victims)
    for index in range(OBJECT_COUNT):
        assert client.run_operation("read", f"x/{index}") == index + 1000
    search.finish_job(victims)
