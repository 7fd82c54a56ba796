"""Hosts in network namespaces, connected by veth pairs to a bridge on which nftables drops packets.

The namespaces have no names and no route to the machine's own network. Each lives as long as a `cat`
process that reads a pipe from this process, so none remains even if this process is killed.
"""

from __future__ import annotations

import shutil
import subprocess
from collections.abc import Iterable

BRIDGE_HOST = 0
FILTER_RULES = """
table bridge faults {
  set links { type ipv4_addr . ipv4_addr; }
  chain forward { type filter hook forward priority 0; ip saddr . ip daddr @links drop; }
}
"""

Link = tuple[int, int]  # Source host, destination host.


def is_network_supported() -> bool:
    """Return whether the tools are installed and this process may create a network namespace."""
    if not all(shutil.which(program) for program in ("unshare", "nsenter", "ip", "nft")):
        return False
    return subprocess.run(["unshare", "--net", "true"], stderr=subprocess.DEVNULL).returncode == 0


def get_ip_address(host: int) -> str:
    return f"10.0.0.{host + 1}"


def get_mac_address(host: int) -> str:
    return f"02:00:00:00:00:{host:02x}"


def list_links(sources: Iterable[int], destinations: Iterable[int], is_one_way: bool = False) -> list[Link]:
    destination_list = list(destinations)
    links = [(source, destination) for source in sources for destination in destination_list]
    return links if is_one_way else links + [(destination, source) for source, destination in links]


class NamespaceNetwork:
    """Hosts 1 to `host_count`. BRIDGE_HOST owns the bridge, and reaches every host whatever is broken."""

    def __init__(self, host_count: int) -> None:
        self.hosts = range(1, host_count + 1)
        command = ["unshare", "--net", "sh", "-c", "echo && exec cat"]
        self._holders = [
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
            for _ in range(host_count + 1)
        ]
        for holder in self._holders:
            assert holder.stdout and holder.stdout.readline(), f"{command} failed"
        lines = [f"link add eth0 address {get_mac_address(BRIDGE_HOST)} type bridge"]
        for host in self.hosts:
            peer = f"name eth0 address {get_mac_address(host)} netns {self._holders[host].pid}"
            lines += [f"link add veth{host} type veth peer {peer}", f"link set veth{host} master eth0 up"]
        self._run_script(BRIDGE_HOST, ["ip", "-batch", "-"], lines)
        self._run_script(BRIDGE_HOST, ["nft", "-f", "-"], [FILTER_RULES])
        for host in range(host_count + 1):
            lines = [f"address add {get_ip_address(host)}/24 dev eth0", "link set eth0 up", "link set lo up"]
            # Learned entries count against a limit that all namespaces share; permanent ones do not.
            lines += [
                f"neighbor add {get_ip_address(other)} lladdr {get_mac_address(other)} dev eth0 nud permanent"
                for other in range(host_count + 1)
            ]
            self._run_script(host, ["ip", "-batch", "-"], lines)

    def get_command_prefix(self, host: int) -> list[str]:
        """Return the words that run a command on `host`, without a change of pid."""
        return ["nsenter", f"--net=/proc/{self._holders[host].pid}/ns/net"]

    def set_broken_links(self, links: Iterable[Link]) -> None:
        """Silently drop the packets of exactly `links`. The change is atomic."""
        lines = ["flush set bridge faults links"]
        lines += [
            f"add element bridge faults links {{ {get_ip_address(source)} . {get_ip_address(destination)} }}"
            for source, destination in links
        ]
        self._run_script(BRIDGE_HOST, ["nft", "-f", "-"], lines)

    def close(self) -> None:
        for holder in self._holders:
            holder.communicate()

    def _run_script(self, host: int, command: list[str], lines: list[str]) -> None:
        script = "\n".join(lines) + "\n"
        subprocess.run([*self.get_command_prefix(host), *command], input=script, text=True, check=True)
