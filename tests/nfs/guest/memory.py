"""Nodes in control groups of version 2, which the guest can create without changing those of the host."""

from pathlib import Path

from job import Job
from machines import wait_until

ROOT_GROUP = Path("/sys/fs/cgroup")
LIMIT_MIB = 96


def check_limit(machines, file_name):
    """A task that fits the limit ends, and one that exceeds it fails the job by name."""
    (ROOT_GROUP / "cgroup.subtree_control").write_text("+memory")
    for machine in machines:
        group = ROOT_GROUP / machine.name / "step"
        group.mkdir(parents=True)
        (group.parent / file_name).write_text(str(LIMIT_MIB << 20))
        machine.prefix = ["sh", "-c", f'echo $$ >{group}/cgroup.procs; exec "$@"', "sh", *machine.prefix]
    job = Job(1, "--sleep-ms", 2000, "--mib", 20, name="small")
    job.check_answer([job.start_node(machine) for machine in machines])
    job = Job(1, "--sleep-ms", 2000, "--mib", 200, name="large")
    for machine in machines:
        job.start_node(machine)
    wait_until((job.server_path / "result.json").exists, timeout_s=45)
    error = job.read_result()["error"]
    assert error.startswith("task_crashed") and "out of memory" in error, error


def check_hard_limit(_server, machines):
    check_limit(machines, "memory.max")


def check_throttling_limit(_server, machines):
    check_limit(machines, "memory.high")
