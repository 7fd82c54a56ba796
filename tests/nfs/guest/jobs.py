"""Jobs with default timeouts and one NFS client for each node."""

import json
import signal
import time

from job import Job, send_signals, stop_nodes


def check_churn(_server, machines):
    job = Job(1400, "--snapshot-interval-s", 2, line_count=3)
    nodes = job.start_working_nodes(machines)
    for index, machine in enumerate(machines):
        signal_number, exit_code = (signal.SIGKILL, -9) if index == 2 else (signal.SIGTERM, 0)
        assert stop_nodes([nodes[index]], signal_number) == [exit_code]
        time.sleep(1)
        nodes[index] = job.start_working_nodes([machine])[0]
    job.check_answer(nodes)


def check_kill_of_all_nodes(_server, machines):
    job = Job(900, "--snapshot-interval-s", 1, line_count=3)
    for group in (machines[:3], machines[3:], machines[1:4]):
        nodes = job.start_working_nodes(group)
        time.sleep(4)
        stop_nodes(nodes, signal.SIGKILL)
    job.check_answer(job.start_working_nodes(machines))


def check_suspension(_server, machines):
    job = Job(600)
    nodes = job.start_working_nodes(machines[:3])
    time.sleep(2)
    nodes[1].send_signal(signal.SIGINT)
    assert [node.wait(10) for node in nodes] == [75] * 3
    nodes = job.start_working_nodes(machines[2:])
    time.sleep(2)
    assert set(stop_nodes(nodes, signal.SIGTERM)) - {0} == {75}
    job.check_answer(job.start_working_nodes(machines))


def check_paused_run(_server, machines):
    job = Job(900, "--snapshot-interval-s", 2, line_count=3)
    old_nodes = job.start_working_nodes(machines[:3])
    time.sleep(6)
    send_signals(old_nodes, signal.SIGSTOP)
    new_nodes = job.start_working_nodes(machines[3:])
    time.sleep(3)
    send_signals(old_nodes, signal.SIGCONT)
    job.check_answer(old_nodes + new_nodes)


def check_tools(_server, machines):
    job = Job(500)
    nodes = job.start_working_nodes(machines[:3])
    waiter = job.start_tool(machines[3], "wait")
    status = json.loads(job.run_tool(machines[4], "status", "--json"))
    assert len(status["nodes"]) == 3
    for arguments in (["snapshot"], ["leave", status["nodes"][0]["id"]], ["cancel"]):
        job.run_tool(machines[4], *arguments)
    assert waiter.wait(5) == 1 and sorted(node.wait(5) for node in nodes) == [0, 1, 1]
    assert job.read_result()["state"] == "cancelled"
    job.run_tool(machines[3], "restart")
    nodes = job.start_working_nodes(machines[:4])
    waiter = job.start_tool(machines[4], "wait")
    job.check_answer(nodes)
    assert waiter.wait(5) == 0
