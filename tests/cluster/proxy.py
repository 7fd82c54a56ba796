"""TCP proxies on loopback that break the links between chosen nodes, in either direction, without root."""

import asyncio
import contextlib
import os
import socket
import struct
import threading
from asyncio import StreamReader, StreamWriter
from collections.abc import Coroutine, Iterable
from typing import Any

from cluster import Cluster
from processes import Process, Value

PROXY_HOST = "127.0.0.2"
NODE_HOST = "127.0.0.3"

Address = tuple[str, int]
Link = tuple[Process, Process]


def find_socket_inode(local_address: Address, remote_address: Address) -> int:
    """Look up one TCP socket through sock_diag(7). Reading /proc/net/tcp takes seconds under load."""
    netlink_sock_diag, sock_diag_by_family, request_flag, all_ones = 4, 20, 1, 0xFFFFFFFF
    hosts = [socket.inet_aton(host) for host, _ in (local_address, remote_address)]
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, all_ones)
    request += struct.pack("!HH16s16s4xII", local_address[1], remote_address[1], *hosts, all_ones, all_ones)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, netlink_sock_diag) as netlink:
        netlink.send(struct.pack("=IHH8x", 16 + len(request), sock_diag_by_family, request_flag) + request)
        reply = netlink.recv(4096)
    if struct.unpack_from("=H", reply, 4)[0] != sock_diag_by_family:
        raise ConnectionError(f"no socket is connected from {local_address} to {remote_address}")
    return int(struct.unpack_from("=I", reply, 84)[0])


def has_socket(process: Process, inode: int) -> bool:
    with contextlib.suppress(OSError):
        for descriptor_name in os.listdir(f"/proc/{process.pid}/fd"):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{process.pid}/fd/{descriptor_name}") == f"socket:[{inode}]":
                    return True
    return False


class ProxyNetwork:
    """Each node listens on NODE_HOST and advertises PROXY_HOST, where a proxy listens on the same port."""

    def __init__(self, cluster: Cluster) -> None:
        self.stalled_links: set[Link] = set()  # The broken links on which a node has sent data.
        self.ignores_next_connection = False  # The proxy accepts it, and then forwards nothing.
        self.ignores_all_connections = False
        self._cluster = cluster
        self._broken_links: set[Link] = set()
        self._nodes_by_port: dict[int, Process] = {}
        self._servers: list[asyncio.Server] = []
        self._connection_tasks: set[Any] = set()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def start_node(self, *arguments: object) -> Process:
        self._servers.append(self._run_coroutine(asyncio.start_server(self._serve_connection, PROXY_HOST, 0)))
        port = self._servers[-1].sockets[0].getsockname()[1]
        address_arguments = ["--listen", f"{NODE_HOST}:{port}", "--advertise", PROXY_HOST]
        self._nodes_by_port[port] = self._cluster.start_node(*address_arguments, *arguments)
        return self._nodes_by_port[port]

    def set_broken_links(self, links: Iterable[Link]) -> None:
        """Withhold the bytes from the first node of each link to the second. Connections stay open."""
        self._broken_links = set(links)

    def close(self) -> None:
        self._run_coroutine(self._close_connections())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, Value]) -> Value:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _close_connections(self) -> None:
        for server in self._servers:
            server.close()
        for task in self._connection_tasks:
            task.cancel()
        await asyncio.gather(*self._connection_tasks, return_exceptions=True)

    async def _copy_bytes(self, link: Any, reader: StreamReader, writer: StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                data = await reader.read(65536)
                while link in self._broken_links:
                    self.stalled_links.add(link)
                    await asyncio.sleep(0.02)
                if not data:
                    return
                writer.write(data)
                await writer.drain()

    async def _serve_connection(self, reader: StreamReader, writer: StreamWriter) -> None:
        self._connection_tasks.add(asyncio.current_task())
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            if self.ignores_next_connection or self.ignores_all_connections:
                self.ignores_next_connection = False
                await asyncio.Event().wait()
            _, port = proxy_address = writer.get_extra_info("sockname")
            inode = find_socket_inode(writer.get_extra_info("peername"), proxy_address)
            client = next((node for node in self._cluster.nodes if has_socket(node, inode)), None)
            server_reader, server_writer = await asyncio.open_connection(NODE_HOST, port)
            server = self._nodes_by_port[port]
            await asyncio.gather(
                self._copy_bytes((client, server), reader, server_writer),
                self._copy_bytes((server, client), server_reader, writer),
            )
