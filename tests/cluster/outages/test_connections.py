"""Nodes, tools and clients connect, or name the cause."""

import json
import subprocess

import pytest
from namespace_network import list_links

from processes import wait_until

pytestmark = pytest.mark.usefixtures("kill_remaining_processes")


def assert_joined(node):
    wait_until(lambda: node.read_events("joined") or not node.is_running(), f"the join or the exit of {node}")
    assert node.read_events("joined"), node.read_stderr()


def test_node_joins_with_docker0_and_no_default_route(cluster, network):
    """Each host's first interface has the same address. A second interface connects the two."""

    def run_ip_commands(host, *lines):
        command = [*network.namespaces.get_command_prefix(host), "ip", "-batch", "-"]
        subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)

    namespace_path = network.namespaces.get_command_prefix(2)[-1].removeprefix("--net=")
    run_ip_commands(1, f"link add ib0 index 100 type veth peer name ib0 index 101 netns {namespace_path}")
    for host in (1, 2):
        run_ip_commands(
            host,
            *("link set eth0 down", "address flush dev eth0", "link set eth0 name docker0"),
            *("address add 172.17.0.1/16 dev docker0", "link set docker0 up"),
            *(f"address add 10.0.1.{host}/24 dev ib0", "link set ib0 up"),
        )
    network.start_node().wait_for_event("first_task")
    assert_joined(network.start_node("--join-timeout-s", 5))


def test_client_that_cannot_reach_the_home_gets_a_reply(cluster, network, start_client):
    nodes = network.start_job(5)
    client_host = len(nodes) + 1
    cluster.command_prefix = network.namespaces.get_command_prefix(client_host)
    client = start_client("--job-dir", cluster.job_directory, "--timeout-s", 3)
    client.run_operation("create", "x", value=7, home=nodes[-1].get_node_id())
    network.namespaces.set_broken_links(list_links([client_host], [network.hosts[nodes[-1]]]))
    client.send_request("read", "x")
    reply = client.read_reply(timeout_s=15)
    assert reply, "no reply within five times --timeout-s"
    assert reply.get("value") == 7 or reply["error"] == "unreachable"


def test_idle_clients_do_not_prevent_a_join(cluster, search, start_client):
    """A limit of 48 descriptors leaves 20 sockets."""
    cluster.command_prefix = ["prlimit", "--nofile=48"]
    search.start_job(1, worker_count=2)
    cluster.command_prefix = []
    for _ in range(32):
        client = start_client("--job-dir", cluster.job_directory, "--monitor")
        client.send_request("read", "x")
        if not client.read_reply(timeout_s=3):
            break
    assert_joined(cluster.start_node("--join-timeout-s", 5, worker_count=1))


def test_status_with_fewer_sockets_than_nodes_reaches_every_node(cluster, search):
    """A limit of 24 descriptors leaves 8 sockets."""
    nodes = search.start_job(1, worker_count=2)
    cluster.wait_for_stable_members(nodes + cluster.start_nodes(19, worker_count=0))
    cluster.command_prefix = ["prlimit", "--nofile=24"]
    tool = cluster.run_tool("status", "--json")
    if tool.get_exit_code() != 0:
        assert "limit" in tool.read_stderr(), tool.read_stderr()
        return
    states = [member["state"] for member in json.loads(tool.read_stdout())["nodes"]]
    assert "unreachable" not in states, states


def test_more_clients_than_sockets_are_all_served_exactly_once(cluster, search, start_client):
    """A limit of 32 descriptors leaves 12 sockets."""
    cluster.command_prefix = ["prlimit", "--nofile=32"]
    search.start_job(1, worker_count=1)
    cluster.command_prefix = []
    clients = [start_client("--job-dir", cluster.job_directory) for _ in range(24)]
    clients[0].run_operation("create", "x", value=0)
    old_values = []
    for _ in range(3):
        for client in clients:
            client.send_request("fetch_add", "x", value=1)
        old_values += [client.read_reply(timeout_s=30)["value"] for client in clients]
    assert sorted(old_values) == list(range(3 * len(clients)))


def test_client_with_fewer_sockets_than_homes_reaches_every_object(cluster, search, start_client):
    """A limit of 24 descriptors leaves 8 sockets."""
    nodes = search.start_job(1, worker_count=2) + cluster.start_nodes(15, worker_count=0)
    cluster.wait_for_stable_members(nodes)
    cluster.command_prefix = ["prlimit", "--nofile=24"]
    client = start_client("--job-dir", cluster.job_directory)
    for index, node in enumerate(nodes):
        client.run_operation("create", f"x{index}", value=index, home=node.get_node_id())
    for index in range(len(nodes)):
        client.send_request("read", f"x{index}")
    assert sorted(client.read_reply(timeout_s=30)["value"] for _ in nodes) == list(range(len(nodes)))
