"""Drives lifeline-controlled-search, a job that cannot end until the test releases its final task."""

from collections.abc import Iterable

from cluster import Cluster
from processes import Document, Process, wait_until

PROGRAM = "lifeline-controlled-search"


class ControlledSearch:
    """Until accelerate(), a worker completes at most 1000 tasks per second, so all workers have tasks."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.task_count = 2_000_000
        self.task_sleep_us = 1000
        self.control_directory = cluster.directory / "control"
        self.control_directory.mkdir()
        cluster.program = PROGRAM

    def get_arguments(self) -> list[object]:
        return [
            *("--control-directory", self.control_directory),
            *("--task-count", self.task_count),
            *("--task-sleep-us", self.task_sleep_us),
        ]

    def get_result(self) -> Document:
        count = self.task_count
        return {"task_count": count, "square_sum": (count - 1) * count * (2 * count - 1) // 6 % 2**64}

    def start_job(self, node_count: int, *arguments: object, worker_count: int = 3) -> list[Process]:
        """Return once every node has completed tasks and the job has its full crash tolerance."""
        nodes = self.cluster.start_busy_nodes(
            node_count, *self.get_arguments(), *arguments, worker_count=worker_count
        )
        self.cluster.wait_for_stable_members(nodes)
        return nodes

    def start_long_tasks(self, node: Process, task_count: int) -> None:
        """Return once `task_count` workers of `node`, at most 2, are inside a task of 10 s."""
        for index in range(task_count):
            (self.control_directory / f"{node.pid}.block.{index}").touch()
            wait_until((self.control_directory / f"{node.pid}.blocked.{index}").exists, "a long task")

    def count_pending_claims(self, node: Process) -> int:
        """Return the number of tasks of `node` that are inside a claim, or were rolled back in one."""
        path = self.control_directory / f"{node.pid}.claims"
        marks = path.read_text() if path.exists() else ""
        return marks.count("+") - marks.count("-")

    def read_final_task_pids(self, state: str) -> list[int]:
        """Return the processes in which the final task has `started` or `ended`, in order of time."""
        path = self.control_directory / "final-task"
        lines = path.read_text().splitlines() if path.exists() else []
        return [int(line.split()[1]) for line in lines if line.startswith(state)]

    def accelerate(self) -> None:
        (self.control_directory / "accelerate").touch()

    def wait_for_final_task(self) -> Process:
        """Return the node that runs the final task, once all other tasks are committed."""
        self.accelerate()
        self.cluster.wait_for_status(
            lambda status: status["task_count"] == self.task_count - 1, "the commit of all tasks but one"
        )
        pids = wait_until(lambda: self.read_final_task_pids("started"), "the start of the final task")
        return self.cluster.get_node({"pid": pids[-1]})

    def release_final_task(self) -> None:
        (self.control_directory / "release").touch()

    def finish_job(self, failed_nodes: Iterable[Process] = (), run_count: int = 1) -> Document:
        """Let the job run to its end, and apply Cluster.assert_finished."""
        assert not self.cluster.has_ended(), self.cluster.read_result()
        self.accelerate()
        self.release_final_task()
        return self.cluster.assert_finished(self.get_result(), failed_nodes, run_count)
