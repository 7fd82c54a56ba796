"""An NFS server and its client machines inside the guest.

A machine is a set of network, mount and host name namespaces. It has its own NFS client identity, connection,
lock daemon and caches. It mounts the export at /mnt with default options. The server has it at /export.
"""

import itertools
import json
import os
import subprocess
import time
from pathlib import Path

SERVER_ADDRESS = "10.0.0.1"
USER_ID = 1000
TOOL_ENVIRONMENT = os.environ | {"LD_LIBRARY_PATH": "/opt/usr/lib/x86_64-linux-gnu:/opt/lib/x86_64-linux-gnu"}
STATE_DIRECTORIES = "/run/rpcbind /var/lib/nfs/sm /var/lib/nfs/sm.bak"


def run_shell(command, prefix=()):
    subprocess.run([*prefix, "sh", "-ec", command], check=True, env=TOOL_ENVIRONMENT)


def wait_until(condition, timeout_s=120, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after timeout_s={timeout_s}"
        time.sleep(interval_s)


class Server:
    def __init__(self):
        run_shell(f"""
            hostname server
            echo {SERVER_ADDRESS} server >>/etc/hosts
            ip link set lo up
            ip link add switch up type bridge
            ip address add {SERVER_ADDRESS}/24 dev switch
            ip link set switch address 02:00:00:00:00:01
            mkdir -p {STATE_DIRECTORIES} /var/lib/nfs/rpc_pipefs /var/lib/nfs/nfsdcld
            mount -t rpc_pipefs none /var/lib/nfs/rpc_pipefs
            touch /var/lib/nfs/etab
            echo '/export 10.0.0.0/24(rw,sync,no_subtree_check,fsid=0)' >/etc/exports
            rpcbind
            rpc.statd --no-notify
            nfsdcld -p /var/lib/nfs/rpc_pipefs
            exportfs -r
            rpc.mountd
            rpc.nfsd 8
            echo Y >/proc/fs/lockd/nlm_end_grace""")

    def restart_service(self, outage_s):
        """Discard all opens, locks and delegations, and make the clients reclaim them, as after a reboot."""
        run_shell(f"rpc.nfsd 0; sleep {outage_s}; rpc.nfsd 8; sm-notify -f")

    def list_delegations(self):
        return [line for path in Path("/proc/fs/nfsd/clients").glob("*/states")
                for line in path.read_text().splitlines() if "type: deleg" in line]


class Process(subprocess.Popen):
    """A program of an unprivileged user. `{events}` in an argument stands for its `event_path`."""

    counter = itertools.count(1)

    def __init__(self, machine, arguments, **options):
        self.name = f"{next(self.counter):03}-{machine.name}-{arguments[0]}"
        self.log_path = Path(f"/tmp/{self.name}.log")
        self.event_path = Path(f"/tmp/{self.name}.events")
        arguments = [str(argument).replace("{events}", str(self.event_path)) for argument in arguments]
        with self.log_path.open("w") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log} | options
            command = [*machine.prefix, f"-S{USER_ID}", f"-G{USER_ID}", *arguments]
            super().__init__(command, text=True, **options)

    def read_output(self):
        return self.log_path.read_text()

    def read_events(self, name):
        lines = self.event_path.read_text().split("\n")[:-1] if self.event_path.exists() else []
        return [json.loads(line) for line in lines if f'"event":"{name}"' in line.replace(" ", "")]

    def wait_for_event(self, name, timeout_s=120):
        wait_until(lambda: self.poll() is not None or self.read_events(name), timeout_s)
        assert self.read_events(name), f"{self.name} exited with code {self.returncode} before {name}"


class Machine:
    counter = itertools.count(2)

    def __init__(self, version):
        index = next(self.counter)
        self.name = f"host{index}"
        address = f"10.0.0.{index}"
        holder = subprocess.Popen(["unshare", "-num", "sh", "-c", "echo; exec sleep infinity"],
                                  stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.prefix = ["nsenter", f"-t{holder.pid}", "-n", "-u", "-m"]
        self.mount_path = Path(f"/proc/{holder.pid}/root/mnt")
        run_shell(f"""
            echo {address} {self.name} >>/etc/hosts
            ip link add {self.name} up master switch type veth peer name eth0 netns {holder.pid}""")
        export_path = "/export" if version == "3" else "/"
        lock_daemons = "rpcbind; rpc.statd --no-notify" if version == "3" else ""
        run_shell(f"""
            hostname {self.name}
            printf '%s\\n' 'link set lo up' 'link set eth0 up' 'address add {address}/24 dev eth0' |
                ip -batch -
            mount -t tmpfs none /run
            mount -t tmpfs none /var/lib/nfs
            mkdir -p {STATE_DIRECTORIES}
            {lock_daemons}
            mount.nfs server:{export_path} /mnt -o vers={version},nosharecache""", self.prefix)

    def start_process(self, *arguments, **options):
        return Process(self, arguments, **options)

    def set_link(self, is_up):
        run_shell(f"ip link set {self.name} {'master switch' if is_up else 'nomaster'}")

    def limit_server_link(self, mbit_per_s):
        """Delay the packets to the NFS server, and no others."""
        run_shell(f"""
            tc qdisc add dev eth0 root handle 1: prio bands 4
            tc qdisc add dev eth0 parent 1:4 netem delay 1ms rate {mbit_per_s}mbit
            tc filter add dev eth0 parent 1: protocol ip \
                u32 match ip dst {SERVER_ADDRESS} flowid 1:4""", self.prefix)
