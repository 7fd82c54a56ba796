"""The caches, delegations and restarts of NFS."""

import os
import shutil
import signal
import subprocess
import time

from job import Job, send_signals, stop_nodes
from machines import wait_until


def check_file_operations(_server, machines):
    mounts = {"FIRST_MOUNT": str(machines[0].mount_path), "SECOND_MOUNT": str(machines[1].mount_path)}
    subprocess.run(["nfs-file-test", "--gtest_color=no"], env=os.environ | mounts, check=True)


def start_job_and_fail_machine(server, machines):
    """Cut off machines[2] just after it has read the job's files. Return the job and its remaining nodes."""
    job = Job(3000, "--sleep-ms", 500)
    nodes = job.start_working_nodes(machines[:1]) + job.start_working_nodes(machines[1:3])
    time.sleep(4.5)
    contacts_path = job.server_path / "run-1/contacts.json"
    previous_contacts = contacts_path.read_text()
    wait_until(lambda: contacts_path.read_text() != previous_contacts, interval_s=0.02)
    job.run_tool(machines[2], "status")
    machines[2].set_link(False)
    nodes.pop().kill()
    time.sleep(4)
    assert not server.list_delegations(), server.list_delegations()
    return job, nodes


def check_snapshot_after_machine_failure(server, machines):
    job, nodes = start_job_and_fail_machine(server, machines)
    job.run_tool(machines[3], "snapshot")
    assert set(stop_nodes(nodes, signal.SIGTERM)) - {0} == {75}
    job.start_working_nodes(machines[4:], timeout_s=10)


def check_replacement_after_machine_failure(server, machines):
    job, nodes = start_job_and_fail_machine(server, machines)
    job.start_working_nodes(machines[3:], timeout_s=10)
    assert stop_nodes(nodes, signal.SIGTERM) == [0, 0]
    job.run_tool(machines[0], "status")
    job.start_working_nodes(machines[:1], timeout_s=10)


def check_solutions_on_slow_links(_server, machines):
    """A slow link lets the other node write between the founder's open and its write."""
    machines[0].limit_server_link(5)
    machines[1].limit_server_link(20)
    for index in range(4):
        job = Job(200 + index, "--sleep-ms", 2, line_count=100, name=f"job{index}")
        founder = job.start_node(machines[0])
        founder.wait_for_event("founded")
        job.check_answer([founder, job.start_node(machines[1])])


def check_join_after_server_restart(server, machines):
    """An absent client makes the grace period of NFS 4 last 90 s, which exceeds the join timeout."""
    (machines[4].mount_path / "unrelated").write_text("")
    job = Job(900, "--sleep-ms", 500, "--snapshot-interval-s", 5, line_count=3)
    nodes = job.start_working_nodes(machines[:3])
    time.sleep(3)
    machines[4].set_link(False)
    server.restart_service(outage_s=10)
    job.check_answer(nodes + job.start_working_nodes(machines[3:4]))
    assert job.read_result()["statistics"]["run_count"] == 1


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def check_reused_path(_server, machines):
    """The paused node's machine has cached the old names. After the deletion, its handles are stale."""
    ways = {"moved": lambda path: path.rename(f"{path}.old"), "deleted": shutil.rmtree}
    for name, free_path in ways.items():
        job = Job(8, "--sleep-ms", 500, "--snapshot-interval-s", 0.2, name=name)
        nodes = job.start_working_nodes(machines[:1])
        nodes[0].wait_for_event("snapshot_saved")
        send_signals(nodes, signal.SIGSTOP)
        time.sleep(0.2)
        free_path(job.server_path)
        next_job = Job(6, "--sleep-ms", 500, "--snapshot-interval-s", 0.2, name=name)
        next_nodes = next_job.start_working_nodes(machines[1:2])
        next_nodes[0].wait_for_event("snapshot_saved")
        assert stop_nodes(next_nodes, signal.SIGINT) == [75]
        files = read_files(job.server_path)
        send_signals(nodes, signal.SIGCONT)
        assert nodes[0].wait(60) in (0, 1), nodes[0].read_output()  # It may finish in the moved directory.
        assert read_files(job.server_path) == files
        next_job.check_answer([next_job.start_node(machines[1])])
