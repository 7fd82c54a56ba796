"""No acknowledged update of a client is lost when one run succeeds another on different NFS clients."""

import json
import signal
import subprocess
import threading
import time

from job import Job, send_signals, stop_nodes
from machines import wait_until


class CountingClient:
    """Increments the register `x` about 20 times a second. `values` holds the replies."""

    def __init__(self, job, machine, creates_register=True):
        self.process = job.start_tool(machine, "client", "--timeout-s", 300,
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.values = []
        self.error = None
        self.is_stopping = False
        if creates_register:
            self.send_request("create", 0)
        self.thread = threading.Thread(target=self.send_increments)
        self.thread.start()

    def send_request(self, operation, value):
        request = {"id": 1, "op": operation, "name": "x", "value": value}
        print(json.dumps(request), file=self.process.stdin, flush=True)
        reply = json.loads(self.process.stdout.readline())
        assert reply["ok"], reply
        return reply.get("value")

    def send_increments(self):
        try:
            while not self.is_stopping:
                self.values.append(self.send_request("fetch_add", 1))
                time.sleep(0.05)
        except Exception as error:
            self.error = error

    def wait_for_replies(self):
        expected_count = len(self.values) + 20
        wait_until(lambda: self.error or len(self.values) >= expected_count)
        assert not self.error, self.error

    def stop_increments(self):
        self.is_stopping = True
        self.thread.join()
        assert not self.error, self.error


def check_increments(clients):
    """A lost increment repeats a value, and a repeated one skips a value."""
    for client in clients:
        client.wait_for_replies()
        client.stop_increments()
    values = sorted(value for client in clients for value in client.values)
    assert values == list(range(len(values))), values


def check_kill_of_all_nodes(_server, machines):
    job = Job(100000)
    nodes = job.start_working_nodes(machines[:2])
    client = CountingClient(job, machines[4])
    for group in (machines[2:4], machines[:3]):
        client.wait_for_replies()
        stop_nodes(nodes, signal.SIGKILL)
        nodes = job.start_working_nodes(group)
    check_increments([client])


def check_paused_run(_server, machines):
    """The old run continues with its client, after its successor has answered another client."""
    job = Job(100000, "--recovery-timeout-s", 10)
    old_nodes = job.start_working_nodes(machines[:3])
    old_client = CountingClient(job, machines[0])
    old_client.wait_for_replies()
    send_signals([*old_nodes, old_client.process], signal.SIGSTOP)
    new_nodes = job.start_working_nodes(machines[3:])
    new_client = CountingClient(job, machines[4], creates_register=False)
    new_client.wait_for_replies()
    send_signals([old_client.process, *old_nodes], signal.SIGCONT)
    old_client.wait_for_replies()
    stop_nodes(old_nodes + new_nodes, signal.SIGKILL)
    job.start_working_nodes(machines[:1])
    check_increments([old_client, new_client])
