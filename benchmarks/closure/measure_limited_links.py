#!/usr/bin/env python3
"""Time closure-benchmark on links that limit both bytes and packets per second. Needs root."""

import argparse
import contextlib
import signal
import sys
import tempfile
import time
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path += [str(REPOSITORY_DIRECTORY / "tests/cluster"), str(REPOSITORY_DIRECTORY / "tools/promises")]

from cluster import Cluster  # noqa: E402
from namespace_network import NamespaceNetwork, is_network_supported  # noqa: E402
from processes import Process  # noqa: E402


def describe_leave(node: Process) -> str:
    starts, ends = node.read_events("leaving"), node.read_events("left")
    if not ends or node.get_exit_code() != 0:
        return "failed"
    return f"{(ends[0]['unix_time_ns'] - starts[0]['unix_time_ns']) / 1e9:.1f} s"


def measure_run(
    cluster: Cluster, network: NamespaceNetwork, arguments: argparse.Namespace, options: list[str]
) -> str:
    cluster.program = "closure-benchmark"
    cluster.listen_address = None
    state_count = arguments.nodes * arguments.keys_per_node
    start_time = time.monotonic()
    for host in network.hosts:
        cluster.command_prefix = network.get_command_prefix(host)
        cluster.start_node(state_count, *options, worker_count=1)
    leavers = cluster.nodes[: arguments.leavers]
    if leavers:
        time.sleep(max(0, start_time + arguments.leave_time_s - time.monotonic()))
        cluster.signal_nodes(leavers, signal.SIGTERM)
    document = cluster.wait_for_result(arguments.timeout_s)
    elapsed_s = time.monotonic() - start_time
    expected = {"state_count": state_count, "checksum": state_count * (state_count - 1) // 2 % 2**64}
    if document.get("result") != expected:
        raise SystemExit(f"expected the result {expected}, got {document}")
    return (
        f"{elapsed_s:.1f} s; {arguments.keys_per_node / elapsed_s:,.0f} keys per second and node; "
        f"{len(cluster.list_evicted_nodes())} nodes evicted; "
        f"leaves: {', '.join(map(describe_leave, leavers)) or 'none'}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to closure-benchmark.")
    parser.add_argument("--nodes", type=int, default=64, choices=range(1, 251), metavar="1..250")
    parser.add_argument("--keys-per-node", type=int, default=500_000)
    parser.add_argument("--bytes-per-second", type=int, default=5_000_000)
    parser.add_argument("--packets-per-second", type=int, default=1200)
    parser.add_argument("--mtu", type=int, default=60_000)
    parser.add_argument("--leavers", type=int, default=0, help="how many nodes get a notice")
    parser.add_argument("--leave-time-s", type=float, default=12)
    parser.add_argument("--timeout-s", type=float, default=80)
    arguments, options = parser.parse_known_args()
    if not is_network_supported():
        parser.error("network namespaces need root, iproute2 and nftables")
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(contextlib.closing(NamespaceNetwork(arguments.nodes, arguments.mtu)))
        cluster = Cluster(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        stack.callback(cluster.kill_processes)
        for host in network.hosts:
            network.set_link_capacity(host, arguments.bytes_per_second, arguments.packets_per_second)
        print(measure_run(cluster, network, arguments, options))


if __name__ == "__main__":
    main()
