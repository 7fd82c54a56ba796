"""A client waits while the job could not keep its update."""

import os
import signal
import time

from processes import wait_until
from state_search import StateSearch


def test_notice_during_a_restore_takes_back_no_update(cluster, start_client):
    """The restore reads 8 MB at 1 MB/s, and each shard that it has loaded could answer."""
    state = StateSearch(cluster, entry_count=800, value_size=10_000)
    nodes = state.start_job(1)
    names = [f"x/{index}" for index in range(200)]
    client = start_client()
    for name in names:
        client.run_operation("create", name, value=0)
    client.close()
    cluster.signal_nodes(nodes, signal.SIGINT)
    nodes[0].assert_exit_code(75)
    state.set_limits(bytes_per_second=1e6)
    node = cluster.start_node("--leave-timeout-ms", 2000, worker_count=1)
    cluster.wait_for_status(lambda status: status.get("unloaded_shard_count", 0) < 60, "some loaded shards")
    state.set_limits()
    client = start_client()
    for name in names:
        client.send_request("write", name, value=1)
    replies = [client.read_reply(timeout_s=1)]
    cluster.signal_nodes([node], signal.SIGTERM)
    node.assert_exit_code(75)
    replies += [client.read_reply() for _ in range(len(names) - (replies[0] is not None))]
    cluster.wait_for_members(cluster.start_nodes(1, worker_count=1))
    client = start_client()
    assert client.run_operation("read", names[0]) in (0, 1)
    for reply in filter(lambda reply: reply and reply["ok"], replies):
        assert client.run_operation("read", names[reply["id"] - 1]) == 1
    cluster.kill_processes()


def test_minority_with_all_replicas_answers_no_client(cluster, search, network, start_client):
    nodes = network.start_job(7)
    home_id = nodes[-1].get_node_id()
    bridge_prefix = cluster.command_prefix
    cluster.command_prefix = network.namespaces.get_command_prefix(network.hosts[nodes[-1]])
    client = start_client()
    cluster.command_prefix = bridge_prefix
    client.run_operation("create", "x", value=0, home=home_id)

    def list_replicas(status):
        (home,) = (member for member in status["nodes"] if member["id"] == home_id)
        return max(home["object_shards"], key=lambda shard: shard["index"])["replicas"]

    status = cluster.wait_for_status(lambda status: len(list_replicas(status)) == 3, "three replicas")
    minority = [node for node in nodes if node.get_node_id() in list_replicas(status)]
    client.run_operation("write", "x", value=1)
    network.split_nodes(minority)
    majority = [node for node in nodes if node not in minority]
    wait_until(lambda: any(node.read_events("evicted") for node in majority), "an eviction")
    client.send_request("fetch_add", "x", value=1)
    assert client.read_reply(timeout_s=3) is None
    network.repair_links()
    assert client.read_reply()["value"] == 1
    assert client.run_operation("read", "x") == 2
    cluster.wait_for_progress(nodes)
    search.finish_job()


def test_pause_of_a_client_does_not_make_the_job_unreachable(cluster, search, start_client):
    """The node is paused only until the clients are, so that they have unanswered requests."""
    nodes = search.start_job(1)
    clients = [start_client("--job-dir", cluster.job_directory, "--timeout-s", 10) for _ in range(3)]
    for index, client in enumerate(clients):
        client.run_operation("create", f"x/{index}", value=0)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    for index, client in enumerate(clients):
        client.send_request("create", f"y/{index}", value=1)
    time.sleep(0.5)
    for client in clients:
        client.process.send_signal(signal.SIGSTOP)
    cluster.signal_nodes(nodes, signal.SIGCONT)
    time.sleep(11)
    for client in clients:
        client.process.send_signal(signal.SIGCONT)
    assert [client.read_reply().get("error") for client in clients] == [None] * len(clients)
    cluster.kill_processes()


def test_monitor_replies_and_times_out_while_its_job_directory_hangs(cluster, search, start_client):
    """The monitor's path to the directory is a symbolic link, and the hanging mount is a set of FIFOs."""
    nodes = search.start_job(1)
    start_client().run_operation("create", "x", value=7)
    mount_path, hanging_path = cluster.directory / "mount", cluster.directory / "hanging"
    mount_path.symlink_to(cluster.job_directory)
    monitor = start_client("--job-dir", mount_path, "--monitor", "--timeout-s", 15)
    assert monitor.run_operation("read", "x") == 7
    hanging_path.mkdir()
    for path in cluster.job_directory.glob("*.json"):
        os.mkfifo(hanging_path / path.name)
    (cluster.directory / "link").symlink_to(hanging_path)
    (cluster.directory / "link").replace(mount_path)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    monitor.send_request("read", "x")
    time.sleep(0.3)
    cluster.signal_nodes(nodes, signal.SIGCONT)
    assert monitor.read_reply().get("value") == 7
    cluster.kill_nodes(nodes)
    monitor.send_request("read", "x")
    assert monitor.read_reply().get("error") == "unreachable"
    monitor.process.stdin.close()
    wait_until(lambda: monitor.process.poll() is not None, "the exit of the monitor")
    monitor.process.stdin = None
