"""A private Slurm cluster: two racks of three nodes, in its own network, mount and pid namespaces."""

import os
import shlex
import shutil
import signal
import subprocess

import pytest

from cluster import Cluster
from processes import DEFAULT_TIMEOUT_S, Process, wait_until

RACKS = {"rack1": ["node1", "node2", "node3"], "rack2": ["node4", "node5", "node6"]}
NODE_NAMES = [name for names in RACKS.values() for name in names]
PROGRAMS = ("ip", "munged", "nsenter", "sbatch", "slurmctld", "slurmd", "unshare")

# The ports are fixed, but private to the namespace.
CONFIGURATION = """\
ClusterName=private
SlurmctldHost=localhost(127.0.0.1)
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool/%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/%n.pid
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/%n.log
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
SelectType=select/cons_tres
SelectTypeParameters=CR_Core
TopologyPlugin=topology/tree
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
KillWait=10
SchedulerParameters=sched_interval=1,batch_sched_delay=0
NodeName=node[1-6] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[27001-27006] CPUs=1
PartitionName=preemptible Nodes=ALL Default=YES PriorityTier=1 GraceTime=0
PartitionName=rigid Nodes=ALL PriorityTier=10 PreemptMode=OFF
"""

START_SCRIPT = """\
set -e
ip link set lo up
ip address add 127.0.0.2/8 dev lo
munged --foreground --force --key-file=munge.key --socket="$PWD/munge.socket" \\
    --pid-file=munge.pid --seed-file=munge.seed &
until [ -S munge.socket ]; do sleep 0.02; done
slurmctld -D &
for name in "$@"; do slurmd -D -N "$name" & done
touch started
wait
"""


def skip_without_slurm() -> None:
    if missing_programs := [program for program in PROGRAMS if not shutil.which(program)]:
        pytest.skip(f"a private Slurm needs the programs {missing_programs}")
    if os.geteuid() != 0 or subprocess.run(["unshare", "-npf", "--mount-proc", "true"]).returncode != 0:
        pytest.skip("a private Slurm needs root and network, mount and pid namespaces")


class Slurm:
    """Every daemon and job ends with the first process of the pid namespace."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        directory = cluster.directory / "slurm"
        for name in NODE_NAMES:
            (directory / "spool" / name).mkdir(parents=True)
        cluster.directory.chmod(0o755)
        (directory / "munge.key").touch(0o600)
        (directory / "munge.key").write_bytes(os.urandom(128))
        (directory / "slurm.conf").write_text(CONFIGURATION.format(directory=directory))
        switches = [f"SwitchName={rack} Nodes={','.join(names)}\n" for rack, names in RACKS.items()]
        switches.append(f"SwitchName=top Switches={','.join(RACKS)}\n")
        (directory / "topology.conf").write_text("".join(switches))
        environment = ["/usr/bin/env", f"SLURM_CONF={directory}/slurm.conf"]
        script = f"cd {shlex.quote(str(directory))}\n{START_SCRIPT}"
        unshare = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        self.daemons = cluster.start_process(*environment, *unshare, "sh", "-c", script, "sh", *NODE_NAMES)
        wait_until((directory / "started").exists, "the start of the Slurm daemons")
        self.prefix = [*environment, "nsenter", f"--net=/proc/{self.daemons.pid}/ns/net"]

    def wait_for_nodes(self) -> None:
        expected_states = ["idle"] * len(NODE_NAMES)
        wait_until(
            lambda: self.run_command("sinfo", "-hN", "-p", "rigid", "-o", "%T").split() == expected_states,
            "idle Slurm nodes",
        )

    def stop_daemons(self) -> None:
        self.daemons.send_signal(signal.SIGKILL)
        self.daemons.wait_for_exit()

    def start_process(self, *command: object) -> Process:
        return self.cluster.start_process(*self.prefix, *command)

    def run_command(self, *command: object) -> str:
        """Return the standard output of a command that must succeed."""
        completed = subprocess.run(
            [*self.prefix, *map(str, command)],
            capture_output=True,
            text=True,
            timeout=DEFAULT_TIMEOUT_S,
            cwd=self.cluster.directory,
        )
        assert completed.returncode == 0, completed
        return completed.stdout

    def list_jobs(self, states: str, field: str = "%i") -> list[str]:
        """Return one squeue field of each job of the preemptible partition that is in one of `states`."""
        return self.run_command("squeue", "-hr", "-p", "preemptible", "-t", states, "-o", field).split()

    def start_rigid_job(self, node_names: list[str]) -> str:
        """Preempt the jobs on `node_names` until the returned job is cancelled."""
        placement = [f"--nodes={len(node_names)}", f"--nodelist={','.join(node_names)}"]
        return self.run_command("sbatch", "--parsable", "-p", "rigid", *placement, "--wrap=sleep 600").strip()
