"""Connections without the token get nothing, and cost the job neither memory nor progress."""

import collections
import contextlib
import os
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

HELD_CONNECTION_COUNT = 900  # Below the usual descriptor limit, and above a node's limit of 256.
MEASUREMENT_S = 6
TCP_LISTEN_STATE = "0A"


def list_listening_ports(node):
    sockets = set()
    for path in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(os.readlink(path))
    ports = []
    for path in Path(f"/proc/{node.pid}/net").glob("[tu][cd]p*"):
        for row in (line.split() for line in path.read_text().splitlines()[1:]):
            if f"socket:[{row[9]}]" in sockets and (row[3] == TCP_LISTEN_STATE or "udp" in path.name):
                ports.append(int(row[1].rpartition(":")[2], 16))
    return ports


def get_port(node):
    return int(node.get_address().rpartition(":")[2])


def flood_node(node, is_stopped):
    """Open idle connections, and connections with random or oversized input. Return their count."""
    generator = random.Random(1)
    payloads = [b"", b"", b"\x16\x03\x01\xff\xff" + bytes(1 << 14), b"\x16\x03\x01\x3f\xff\x01\xff\xff\xff"]
    payloads.append(generator.randbytes(4096))
    address = "127.0.0.1", get_port(node)
    connections = collections.deque()
    connection_count = 0
    while not is_stopped.is_set():
        with contextlib.suppress(ConnectionError, TimeoutError):
            connections.append(socket.create_connection(address, timeout=1))
            connection_count += 1
            connections[-1].send(generator.choice(payloads))
        if len(connections) > HELD_CONNECTION_COUNT:
            connections.popleft().close()
    for connection in connections:
        connection.close()
    return connection_count


def measure_task_rate(cluster):
    first_status = cluster.wait_for_status(lambda _: True, "a status")
    time.sleep(MEASUREMENT_S)
    last_status = cluster.wait_for_status(lambda _: True, "a status")
    duration_s = last_status["elapsed_seconds"] - first_status["elapsed_seconds"]
    return (last_status["task_count"] - first_status["task_count"]) / duration_s


def test_every_port_refuses_every_client_with_a_wrong_token(cluster, search, start_client):
    nodes = search.start_job(3)
    token_path = cluster.directory / "wrong-token"
    token = (cluster.job_directory / "token").read_text()
    token_path.write_text(("1" if token[0] == "0" else "0") + token[1:])
    token_path.chmod(0o600)
    epoch = cluster.get_status()["epoch"]
    for node in nodes:
        assert list_listening_ports(node) == [get_port(node)]
        options = ["--seed", node.get_address(), "--token-file", token_path]
        for command in (["status"], ["wait"], ["snapshot"], ["cancel"], ["leave", node.get_node_id()]):
            process = cluster.run_process("lifeline", *command, *options)
            process.assert_exit_code(1)
            assert process.read_stdout() == "" and "token" in process.read_stderr()
        joiner = cluster.run_process(cluster.program, "node", "--job-dir", "private", *options)
        joiner.assert_exit_code(1)
        assert "token" in joiner.read_stderr()
        client = start_client(*options, "--timeout-s", 2)
        with contextlib.suppress(BrokenPipeError):
            client.send_request("create", "x", value=1)
        reply = client.read_reply()
        assert reply is None or not reply["ok"]
    status = cluster.wait_for_members(nodes)
    assert (status["epoch"], status["latest_snapshot"]) == (epoch, 0)
    start_client().run_operation("create", "x", value=2)
    search.finish_job()


def test_idle_connections_leave_descriptors_for_snapshots_and_joins(cluster, search):
    cluster.command_prefix = ["prlimit", "--nofile=256:256"]
    nodes = search.start_job(2)
    with contextlib.ExitStack() as stack:
        for node in nodes:
            for _ in range(300):
                connection = stack.enter_context(socket.create_connection(("127.0.0.1", get_port(node))))
                connection.send(b"\x16")  # The kernel holds a connection until its first byte.
        cluster.take_snapshot()
        assert max(len(os.listdir(f"/proc/{node.pid}/fd")) for node in nodes) < 128
        nodes.append(cluster.start_node())
        cluster.wait_for_progress(nodes)
        search.finish_job()


def test_connection_flood_neither_slows_the_job_nor_blocks_a_join(cluster, search):
    nodes = search.start_job(4)
    undisturbed_rate = measure_task_rate(cluster)
    coordinator = cluster.get_coordinator()
    is_stopped = Event()
    with ThreadPoolExecutor() as pool:
        flood = pool.submit(flood_node, coordinator, is_stopped)
        try:
            flooded_rate = measure_task_rate(cluster)
            descriptor_count = len(os.listdir(f"/proc/{coordinator.pid}/fd"))
            nodes.append(cluster.start_node())
            cluster.wait_for_progress(nodes)
        finally:
            is_stopped.set()
    assert flood.result() > 2 * HELD_CONNECTION_COUNT
    assert descriptor_count < 256 + 64
    # Checkpoints commit the counts in steps of 0.8 s, which is an error of up to 13% in each rate.
    assert flooded_rate > 0.7 * undisturbed_rate
    search.finish_job()
    assert cluster.list_evicted_nodes() == []
    assert coordinator.read_events("finished")[0]["statistics"]["peak_resident_bytes"] < 64 << 20
