"""A job of sleeping-search whose directory is on NFS."""

import json
from pathlib import Path


class Job:
    def __init__(self, leaf_count, *arguments, line_count=0, name="job"):
        self.leaf_count = leaf_count
        self.line_count = line_count
        self.path = f"/mnt/{name}"
        self.server_path = Path("/export", name)
        self.arguments = [*arguments, leaf_count]
        if line_count:
            self.arguments += ["--solutions", f"{self.path}.jsonl", "--lines", line_count]

    def start_node(self, machine):
        return machine.start_process("sleeping-search", "node", "--job-dir", self.path, "--workers", 1,
                                     "--event-log", "{events}", *self.arguments)

    def start_working_nodes(self, machines, timeout_s=120):
        nodes = [self.start_node(machine) for machine in machines]
        for node in nodes:
            node.wait_for_event("first_task", timeout_s)
        return nodes

    def start_tool(self, machine, *arguments, **options):
        return machine.start_process("lifeline", *arguments, "--job-dir", self.path, **options)

    def run_tool(self, machine, *arguments, timeout_s=15):
        process = self.start_tool(machine, *arguments)
        assert process.wait(timeout_s) == 0, process.read_output()
        return process.read_output()

    def read_result(self):
        return json.loads((self.server_path / "result.json").read_text())

    def check_answer(self, nodes):
        """Wait for `nodes`, and compare the files on the server with the expected answer."""
        exit_codes = [node.wait(400) for node in nodes]
        assert not any(exit_codes), exit_codes
        document = self.read_result()
        assert document["result"] == self.leaf_count * (self.leaf_count - 1) // 2, document
        assert document["statistics"]["task_count"] == 2 * self.leaf_count - 1, document
        if self.line_count:
            lines = self.server_path.with_suffix(".jsonl").read_bytes().split()
            assert sorted(map(int, lines)) == list(range(self.leaf_count * self.line_count))


def send_signals(processes, signal_number):
    for process in processes:
        process.send_signal(signal_number)


def stop_nodes(nodes, signal_number):
    """Return the exit codes, which must come within the notice."""
    send_signals(nodes, signal_number)
    return [node.wait(10) for node in nodes]
