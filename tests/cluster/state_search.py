"""Drives lifeline-state-search, a job with a large table, on storage that is slow or full."""

from collections.abc import Iterable
from pathlib import Path

from cluster import Cluster
from processes import BIN_DIRECTORY, Document, Process, wait_until

PROGRAM = "lifeline-state-search"


class StateSearch:
    """Until finish_job(), a worker completes at most 1000 tasks per second."""

    def __init__(self, cluster: Cluster, entry_count: int, value_size: int) -> None:
        self.cluster = cluster
        self.entry_count = entry_count
        self.value_size = value_size
        self.task_count = 10_000_000
        self.control_directory = cluster.directory / "control"
        self.control_directory.mkdir()
        self.full_disk_path = self.control_directory / "full"
        cluster.program = PROGRAM
        self.set_limits()

    def set_limits(self, bytes_per_second: float = 1e12, memory_limit_bytes: int | None = None) -> None:
        """Apply to each process that starts from now on. Its writes fail while `full_disk_path` exists."""
        self.cluster.command_prefix = [
            *(["prlimit", f"--rss={memory_limit_bytes}"] if memory_limit_bytes else []),
            "env",
            f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-storage.so'}",
            f"SLOW_STORAGE_BYTES_PER_SECOND={bytes_per_second}",
            f"SLOW_STORAGE_FULL_PATH={self.full_disk_path}",
        ]

    def get_arguments(self) -> list[object]:
        return [
            *("--control-directory", self.control_directory),
            *("--entries", self.entry_count),
            *("--value-size", self.value_size),
            *("--task-count", self.task_count),
        ]

    def wait_until_working(self, timeout_s: float = 600) -> None:
        """Return once a task has run that follows the filling of the table."""
        path = self.control_directory / "working"
        path.unlink(missing_ok=True)
        wait_until(path.exists, "a task of the second round", timeout_s)

    def start_job(self, node_count: int, *arguments: object) -> list[Process]:
        """Return once the table is full and the job has its full crash tolerance."""
        nodes = self.cluster.start_nodes(node_count, *self.get_arguments(), *arguments, worker_count=1)
        self.wait_until_working()
        self.cluster.wait_for_stable_members(nodes)
        return nodes

    def list_snapshots(self) -> list[Path]:
        """Return the directories that have a manifest, oldest first."""
        manifests = self.cluster.job_directory.glob("run-*/snapshot-*/manifest")
        return sorted(
            (manifest.parent for manifest in manifests),
            key=lambda path: [int(part.split("-")[1]) for part in path.parts[-2:]],
        )

    def list_events(self, name: str) -> list[Document]:
        events = [event for process in self.cluster.processes for event in process.read_events(name)]
        return sorted(events, key=lambda event: int(event["unix_time_ns"]))

    def finish_job(self, nodes: Iterable[Process], timeout_s: float = 120) -> Document:
        """Let the job run to its end on `nodes`, and assert the exact result."""
        (self.control_directory / "accelerate").touch()
        for node in nodes:
            node.assert_exit_code(0, timeout_s)
        document = self.cluster.read_result()
        assert document["result"] == [
            self.task_count * (self.task_count - 1) // 2,
            self.entry_count,
        ], document
        return document
