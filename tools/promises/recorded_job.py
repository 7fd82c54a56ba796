"""The processes of a job on this machine, with a log of everything that is done to them."""

from __future__ import annotations

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from namespace_network import BRIDGE_HOST, NamespaceNetwork

SAMPLE_INTERVAL_S = 1.0
POLL_INTERVAL_S = 0.02
RECOVERY_TIMEOUT_S = 30.0
TOLERATED_CRASH_COUNT = 2
RECORD_FILE_PATTERN = re.compile(
    r"(processes|events|resources|partitions|outages|directory)\.jsonl|output|client-\d+"
)
SIGNALS = {
    "leave": signal.SIGTERM,
    "crash": signal.SIGKILL,
    "pause": signal.SIGSTOP,
    "resume": signal.SIGCONT,
}


class JobEnded(Exception):
    """The job has written its result, or has no node left."""


@dataclass
class Node:
    process: subprocess.Popen[bytes]
    host: int
    is_long_lived: bool  # Never killed or told to leave, so that a leak has time to show.
    is_staying: bool = True

    def read_resident_bytes(self) -> int:
        return int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE")


class RecordedJob:
    """Writes processes.jsonl and events.jsonl like `APP run`, and resources.jsonl, to `directory`."""

    def __init__(
        self, directory: Path, bin_directory: Path, network: NamespaceNetwork | None, worker_count: int
    ) -> None:
        self.directory = directory
        self.bin_directory = bin_directory
        self.network = network
        self.worker_count = worker_count
        self.nodes: list[Node] = []
        self.clients: list[subprocess.Popen[bytes]] = []
        self._next_sample_time = 0.0

    def append_record(self, file_name: str, **fields: object) -> None:
        with (self.directory / file_name).open("a") as file:
            print(json.dumps({"unix_time_ns": time.time_ns(), **fields}), file=file)

    def start_node(self, arguments: list[str], is_long_lived: bool = False) -> None:
        host = min(set(range(1, len(self.nodes) + 2)) - {node.host for node in self.nodes})
        command = self._make_command(host, "lifeline-promise-search", "node", *arguments)
        command += ["--workers", str(self.worker_count), "--event-log", str(self.directory / "events.jsonl")]
        command += [] if self.network else ["--listen", "127.0.0.1:0"]
        with (self.directory / "output").open("a") as output:
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=output)
        self.nodes.append(Node(process, host, is_long_lived))
        self.append_record("processes.jsonl", event="start", pid=process.pid, worker_count=self.worker_count)

    def start_client(self, random_seed: int) -> None:
        command = [sys.executable, str(Path(__file__).with_name("record_client.py"))]
        command += [f"--random-seed={random_seed}", "--"]
        command += self._make_command(BRIDGE_HOST, "lifeline", "client")
        with (self.directory / f"client-{len(self.clients)}").open("w") as output:
            self.clients.append(subprocess.Popen(command, stdout=output, stderr=output, process_group=0))

    def signal_nodes(self, nodes: list[Node], action: str) -> None:
        for node in nodes:
            if node.process.poll() is None:
                self.append_record("processes.jsonl", event=action, pid=node.process.pid)
                node.process.send_signal(SIGNALS[action])
            node.is_staying &= action not in ("leave", "crash")

    def get_status(self) -> dict[str, Any] | None:
        command = self._make_command(BRIDGE_HOST, "lifeline", "status", "--json")
        completed = subprocess.run(command, capture_output=True)
        return json.loads(completed.stdout) if completed.returncode == 0 else None

    def observe_nodes(self, duration_s: float) -> None:
        """Record exits and resource samples for `duration_s`, and then raise JobEnded if the job has."""
        deadline = time.monotonic() + duration_s
        while True:
            self._record_exits()
            if time.monotonic() >= self._next_sample_time:
                self._next_sample_time = time.monotonic() + SAMPLE_INTERVAL_S
                self._sample_resources()
            if time.monotonic() >= deadline:
                break
            time.sleep(POLL_INTERVAL_S)
        if not self.nodes or (self.directory / "result.json").exists():
            raise JobEnded

    def wait_for_recovery(self, poll_interval_s: float = 0.1) -> None:
        """Wait until every process is a member and the job has its full crash tolerance."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while time.monotonic() < deadline:
            self.observe_nodes(poll_interval_s)
            status = self.get_status()
            if status and status.get("tolerated_crash_count") == TOLERATED_CRASH_COUNT:
                pids = [member["pid"] for member in status["nodes"] if member["state"] == "active"]
                has_leaver = not all(node.is_staying for node in self.nodes)
                if not has_leaver and sorted(pids) == sorted(node.process.pid for node in self.nodes):
                    return
        raise TimeoutError(f"the job has not recovered within {RECOVERY_TIMEOUT_S} s; status: {status}")

    def wait_for_exits(self, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while self.nodes and time.monotonic() < deadline:
            self._record_exits()
            time.sleep(POLL_INTERVAL_S)

    def close(self) -> None:
        """Kill what remains. The checker reports such a node, because it has no exit in the log."""
        for client in self.clients:
            os.killpg(client.pid, signal.SIGKILL)  # The pid is still reserved: nothing has waited for it.
        for process in [*self.clients, *(node.process for node in self.nodes)]:
            process.kill()
            process.wait()

    def _make_command(self, host: int, program: str, *arguments: str) -> list[str]:
        prefix = self.network.get_command_prefix(host) if self.network else []
        return [*prefix, str(self.bin_directory / program), *arguments, "--job-dir", str(self.directory)]

    def _record_exits(self) -> None:
        for node in [node for node in self.nodes if node.process.poll() is not None]:
            code = node.process.returncode
            cause = {"exit_code": code} if code >= 0 else {"signal": -code}
            self.append_record("processes.jsonl", event="exit", pid=node.process.pid, **cause)
            self.nodes.remove(node)

    def _measure_job_files(self) -> dict[str, int]:
        """Return the count and size of the job's own files, without the record that shares its directory."""
        sizes = []
        for directory, _, names in os.walk(self.directory):
            for name in (name for name in names if not RECORD_FILE_PATTERN.fullmatch(name)):
                with contextlib.suppress(FileNotFoundError):
                    sizes.append(Path(directory, name).stat().st_size)
        return {"file_count": len(sizes), "byte_count": sum(sizes)}

    def _sample_resources(self) -> None:
        self.append_record("directory.jsonl", **self._measure_job_files())
        for node in self.nodes:
            directory = Path(f"/proc/{node.process.pid}")
            if node.is_staying:
                self.append_record(
                    "resources.jsonl",
                    pid=node.process.pid,
                    resident_bytes=node.read_resident_bytes(),
                    descriptor_count=len(os.listdir(directory / "fd")),
                )
