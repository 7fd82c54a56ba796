"""A job of `object-host` nodes, with the clients that load it and the check of their histories."""

import json
import subprocess
from collections.abc import Iterable

from cluster import Cluster
from processes import BIN_DIRECTORY, DEFAULT_TIMEOUT_S, Document, Process


class ObjectJob:
    def __init__(self, cluster: Cluster, object_count: int = 20_000) -> None:
        cluster.program = "object-host"
        self.cluster = cluster
        self.object_count = object_count
        self.stop_file = cluster.directory / "stop"
        self.start_file = cluster.directory / "start"
        self.history_directory = cluster.directory / "history"
        self.history_directory.mkdir()
        self.arguments: list[object] = ["--stop-file", self.stop_file, "--start-file", self.start_file]
        self.arguments += ["--history", self.history_directory, "--objects", object_count]
        self.clients: list[Process] = []

    def start_nodes(self, node_count: int, *arguments: object) -> list[Process]:
        nodes = self.cluster.start_nodes(node_count, *self.arguments, *arguments, worker_count=1)
        self.cluster.wait_for_stable_members([node for node in self.cluster.nodes if node.is_running()])
        return nodes

    def start_tool(self, command: str, *arguments: object) -> Process:
        """Start `object-load`. It works on `object_count` objects unless `arguments` has --objects."""
        options: list[object] = ["--job-dir", self.cluster.job_directory]
        options += [] if "--objects" in arguments else ["--objects", self.object_count]
        return self.cluster.start_process("object-load", command, *options, *arguments)

    @staticmethod
    def read_report(tool: Process) -> Document:
        tool.assert_exit_code(0, timeout_s=5 * DEFAULT_TIMEOUT_S)
        report: Document = json.loads(tool.read_stdout())
        return report

    def run_tool(self, command: str, *arguments: object) -> Document:
        return self.read_report(self.start_tool(command, *arguments))

    def find_home(self, minimum_object_count: int) -> Process:
        """Wait until one staying node is the home of that many objects."""

        def find_member(status: Document) -> Document | None:
            members = (node for node in status["nodes"] if node["state"] == "active")
            return next((node for node in members if node["object_count"] >= minimum_object_count), None)

        member = find_member(self.cluster.wait_for_status(find_member, "a home of the objects"))
        assert member
        return self.cluster.get_node(member)

    def start_load(self, operation_count: int, client_count: int = 2, batch_size: int = 256) -> None:
        """Make the tasks and the clients operate until finish_load, and at least `operation_count` times."""
        self.start_file.touch()
        options: list[object] = ["--history", self.history_directory, "--start-file", self.start_file]
        options += ["--operations", operation_count // client_count, "--batch-size", batch_size]
        self.clients = [self.start_tool("drive", *options) for _ in range(client_count)]

    def get_invocation_count(self) -> int:
        entry_size = 40
        return sum(path.stat().st_size for path in self.history_directory.iterdir()) // entry_size

    def finish_load(self) -> list[Document]:
        self.start_file.unlink()
        return [self.read_report(client) for client in self.clients]

    def finish_job(self) -> Document:
        """Assert the job's result and that the histories are linearizable, and return the check's report."""
        self.stop_file.touch()
        assert self.cluster.wait_for_result()["result"] == 1
        assert self.cluster.read_result()["statistics"]["run_count"] == 1
        for node in set(self.cluster.nodes) - set(self.cluster.killed_nodes):
            node.assert_exit_code(0)
        return self.run_tool("check", "--history", self.history_directory)

    def get_client_command(self, *options: object) -> list[str]:
        location = () if "--seed" in options else ("--job-dir", self.cluster.job_directory)
        return [str(argument) for argument in (BIN_DIRECTORY / "lifeline", "client", *location, *options)]

    def run_client(
        self, requests: Iterable[Document | str], *options: object, expected_exit_code: int = 0
    ) -> list[Document]:
        """Pipe `requests` through `lifeline client`, and return the replies in order of id."""
        lines = (
            request if isinstance(request, str) else json.dumps({"id": index, **request})
            for index, request in enumerate(requests)
        )
        completed = subprocess.run(
            self.get_client_command(*options),
            input="\n".join(lines),
            capture_output=True,
            text=True,
            timeout=DEFAULT_TIMEOUT_S,
        )
        assert completed.returncode == expected_exit_code, completed
        replies = [json.loads(line) for line in completed.stdout.splitlines()]
        return sorted(replies, key=lambda reply: -1 if reply["id"] is None else int(reply["id"]))
