"""A job on real node processes of this machine."""

import contextlib
import json
import signal
import subprocess
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from diagnostics import format_job, format_process
from processes import BIN_DIRECTORY, DEFAULT_TIMEOUT_S, HAS_SANITIZER, Document, Process, wait_until

DIAGNOSTIC_STATUS_TIMEOUT_S = 5.0
# The promise is 5 s. Under TSan, a result of 5 MB takes 2.2 s of CPU time instead of 0.1 s.
DONE_LATENCY_LIMIT_S = 25.0 if HAS_SANITIZER else 5.0
NOTICE_S = 10.0
SANITIZER_REPORT_MARKERS = ("Sanitizer:", "runtime error:")


def list_member_pids(status: Document) -> list[int]:
    return sorted(member["pid"] for member in status["nodes"])


class Cluster:
    """Owns the job directory, the logs and every process of one test."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.job_directory = directory / "job"
        self.program = "lifeline-uts"
        self.listen_address: str | None = "127.0.0.1:0"  # None selects the program's default.
        self.command_prefix: list[str] = []  # Selects the network namespace of the next processes.
        self.processes: list[Process] = []
        self.nodes: list[Process] = []
        self.killed_nodes: list[Process] = []
        self.last_status: Document | None = None

    def _get_log_prefix(self, program: str) -> Path:
        return self.directory / f"{len(self.processes):03}-{Path(program).name}"

    def _get_event_log_option(self, program: str) -> list[object]:
        return ["--event-log", self._get_log_prefix(program).with_suffix(".events")]

    def start_process(self, program: str, *arguments: object) -> Process:
        """Start `program`, which is a name in LIFELINE_BIN_DIR or an absolute path."""
        command = [*self.command_prefix, BIN_DIRECTORY / program, *arguments]
        process = Process(command, self._get_log_prefix(program))
        self.processes.append(process)
        # With autogroups, Linux divides CPU time among sessions, so all nodes of a launcher together would
        # get the share of one node of a concurrent test. See journal/node-process.md.
        node_count = process.get_launcher_option("--nodes") or ""
        if node_count.isdigit() and int(node_count) > 1:
            process.set_session_cpu_weight(int(node_count))
        return process

    def run_process(self, program: str, *arguments: object, timeout_s: float = DEFAULT_TIMEOUT_S) -> Process:
        """Like start_process, but return after the exit."""
        process = self.start_process(program, *arguments)
        process.wait_for_exit(timeout_s)
        return process

    def run_tool(self, command: str, *arguments: object) -> Process:
        return self.run_process("lifeline", command, "--job-dir", self.job_directory, *arguments)

    def start_launcher(self, *arguments: object) -> Process:
        """Start `APP run` on the job directory, with one event log for all of its nodes."""
        options = ["--job-dir", self.job_directory, *self._get_event_log_option(self.program)]
        return self.start_process(self.program, "run", *options, *arguments)

    def start_node(self, *arguments: object, worker_count: int = 2, program: str | None = None) -> Process:
        """Start `APP node` with an event log. It uses the job directory unless `arguments` has --job-dir."""
        program = program or self.program
        options = ["--workers", worker_count, *self._get_event_log_option(program)]
        if "--listen" not in arguments and self.listen_address:
            options += ["--listen", self.listen_address]
        if "--job-dir" not in arguments:
            options += ["--job-dir", self.job_directory]
        self.nodes.append(self.start_process(program, "node", *options, *arguments))
        return self.nodes[-1]

    def start_nodes(self, node_count: int, *arguments: object, worker_count: int = 2) -> list[Process]:
        return [self.start_node(*arguments, worker_count=worker_count) for _ in range(node_count)]

    def start_busy_nodes(self, node_count: int, *arguments: object, worker_count: int = 2) -> list[Process]:
        """Like start_nodes, but return after every new node has completed tasks."""
        nodes = self.start_nodes(node_count, *arguments, worker_count=worker_count)
        self.wait_for_tasks(nodes)
        return nodes

    def suspend_and_finish_on_new_nodes(self, nodes: Sequence[Process]) -> None:
        """Interrupt the first of `nodes`, and finish the job from its final snapshot on two large nodes."""
        self.signal_nodes(nodes[:1], signal.SIGINT)
        for node in nodes:
            node.assert_exit_code(75)
        resumed_nodes = self.start_nodes(2, worker_count=32)
        for node in resumed_nodes:
            node.assert_exit_code(0)
        assert any("from snapshot" in node.read_stderr() for node in resumed_nodes)

    def start_job_without_directory(self, *arguments: object, worker_count: int) -> list[Process]:
        """Return two members with --seed, whose founder has left. Only the second has workers.

        The job cannot save a snapshot, and `job_directory` becomes the directory of the first member.
        """
        founder = self.start_node(*arguments, worker_count=0)
        founder.wait_for_event("founded")
        options = ["--token-file", self.job_directory / "token", "--seed"]
        first = self.start_node("--job-dir", "first", *options, founder.get_address(), worker_count=0)
        self.wait_for_members([founder, first])
        self.remove_nodes([founder])
        self.job_directory = self.directory / "first"
        second = self.start_node(
            "--job-dir", "second", *options, first.get_address(), worker_count=worker_count
        )
        second.wait_for_event("joined")
        return [first, second]

    def get_status(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> Document | None:
        """Return the output of `lifeline status --json`, or None if the command fails."""
        command = [str(BIN_DIRECTORY / "lifeline"), "status", "--json", "--job-dir", str(self.job_directory)]
        command = self.command_prefix + command
        completed = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
        assert completed.returncode in (0, 1, 2, 75), f"status exited with {completed}"
        if completed.returncode != 0:
            return None
        self.last_status = json.loads(completed.stdout)
        return self.last_status

    def wait_for_status(
        self, predicate: Callable[[Document], object], description: str, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> Document:
        """Return the first status that satisfies `predicate`. Fail at once if the job ends first."""

        def find_status() -> Document | None:
            assert not self.has_ended(), f"the job ended before {description}: {self.read_result()}"
            status = self.get_status()
            return status if status and status["state"] == "running" and predicate(status) else None

        return wait_until(find_status, description, timeout_s)

    def wait_for_members(self, nodes: Iterable[Process], timeout_s: float = DEFAULT_TIMEOUT_S) -> Document:
        """Wait until the job is running and its members are exactly `nodes`."""
        expected_pids = sorted(node.pid for node in nodes)
        return self.wait_for_status(
            lambda status: list_member_pids(status) == expected_pids,
            f"the member pids {expected_pids}",
            timeout_s,
        )

    def wait_for_stable_members(self, nodes: Sequence[Process]) -> Document:
        """Like wait_for_members, and wait for the crash tolerance that the default replica count gives."""
        # One status must show both, because an evicted node can answer with its outdated view.
        expected = sorted(node.pid for node in nodes), min(2, (len(nodes) - 1) // 2)
        return self.wait_for_status(
            lambda status: (list_member_pids(status), status["tolerated_crash_count"]) == expected,
            f"the member pids {expected[0]} with a tolerance of {expected[1]} crashes",
        )

    def wait_for_progress(self, nodes: Sequence[Process]) -> None:
        """Wait until the members are exactly `nodes`, and then until each has completed more tasks."""
        members = self.wait_for_stable_members(nodes)["nodes"]
        task_counts = {member["pid"]: member["task_count"] for member in members}
        self.wait_for_status(
            lambda status: task_counts.keys()
            == {node["pid"] for node in status["nodes"] if node["task_count"] > task_counts[node["pid"]]},
            "more completed tasks on every member",
        )

    def wait_for_tasks(self, nodes: Iterable[Process]) -> Document:
        """Wait until the job is running and each of `nodes` has a task count above zero."""
        expected_pids = {node.pid for node in nodes}
        return self.wait_for_status(
            lambda status: expected_pids <= {node["pid"] for node in status["nodes"] if node["task_count"]},
            f"a task count above zero on the pids {sorted(expected_pids)}",
        )

    def get_node(self, member: Document) -> Process:
        """Return the process of an element of the status field `nodes`."""
        return next(node for node in reversed(self.nodes) if node.pid == member["pid"])

    def get_coordinator(self) -> Process:
        status = self.wait_for_status(
            lambda status: any(member["is_coordinator"] for member in status["nodes"]), "a coordinator"
        )
        return self.get_node(next(member for member in status["nodes"] if member["is_coordinator"]))

    def signal_nodes(self, nodes: Iterable[Process], signal_number: int) -> None:
        """Signal all `nodes` without delay, and assert that the job had not ended by then."""
        for node in nodes:
            assert node.is_running(), f"{node} exited before signal {signal_number}: {node.read_stderr()}"
            node.send_signal(signal_number)
            if signal_number == signal.SIGKILL:
                self.killed_nodes.append(node)
        assert not self.has_ended(), f"the job ended before signal {signal_number}"

    def kill_nodes(self, nodes: Sequence[Process]) -> None:
        """Stop the nodes first, so that none of them reacts to the crash of another."""
        self.signal_nodes(nodes, signal.SIGSTOP)
        self.signal_nodes(nodes, signal.SIGKILL)
        for node in nodes:
            node.wait_for_exit()

    def take_snapshot(self) -> int:
        """Return a task count, above zero, that the snapshot includes."""
        status = self.wait_for_status(lambda status: status["task_count"] > 0, "committed tasks")
        self.run_tool("snapshot").assert_exit_code(0)
        return int(status["task_count"])

    def assert_left(self, nodes: Iterable[Process]) -> None:
        """Assert that `nodes` leave within the notice, exit with code 0, and that the job continues."""
        for node in nodes:
            node.assert_exit_code(0, timeout_s=NOTICE_S + 5)
            (leaving_event,), (left_event,) = node.read_events("leaving"), node.read_events("left")
            assert (left_event["unix_time_ns"] - leaving_event["unix_time_ns"]) / 1e9 < NOTICE_S
        assert not self.has_ended(), self.read_result()

    def remove_nodes(self, nodes: Sequence[Process], signal_number: int = signal.SIGTERM) -> None:
        """Announce the leave of all `nodes` at once, and apply assert_left."""
        self.signal_nodes(nodes, signal_number)
        self.assert_left(nodes)

    def list_evicted_nodes(self) -> list[Process]:
        """Return the nodes that have learned of their own eviction."""
        return [node for node in self.nodes if node.read_events("fenced")]

    def has_ended(self) -> bool:
        return (self.job_directory / "result.json").exists()

    def read_result(self) -> Document:
        document: Document = json.loads((self.job_directory / "result.json").read_text())
        return document

    def wait_for_result(self, timeout_s: float = 2 * DEFAULT_TIMEOUT_S) -> Document:
        """Return the result document. Fail at once if all nodes exit without one."""
        wait_until(
            lambda: self.has_ended() or not any(node.is_running() for node in self.nodes),
            "result.json",
            timeout_s,
        )
        assert self.has_ended(), "all nodes exited without writing result.json"
        return self.read_result()

    def assert_finished(
        self, expected_result: Document, failed_nodes: Iterable[Process] = (), run_count: int = 1
    ) -> Document:
        """Assert the exact result, done within 5 s of the last task, and the exit of all nodes.

        Every node must exit with code 0, except `failed_nodes` and those killed by signal_nodes.
        """
        document = self.wait_for_result()
        assert document["state"] == "finished", document
        assert document["result"] == expected_result
        statistics = document["statistics"]
        assert statistics["run_count"] == run_count
        assert statistics["task_count"] == expected_result.get("task_count", statistics["task_count"])
        done_unix_time_ns = (self.job_directory / "result.json").stat().st_mtime_ns
        latency_s = (done_unix_time_ns - statistics["last_task_unix_time_ns"]) / 1e9
        assert latency_s <= DONE_LATENCY_LIMIT_S, f"the result came {latency_s:.1f} s after the last task"
        for node in set(self.nodes) - set(self.killed_nodes) - set(failed_nodes):
            node.assert_exit_code(0, timeout_s=15)
        return document

    def assert_no_process_left(self, timeout_s: float = 10) -> None:
        wait_until(
            lambda: not any(process.list_session_pids() for process in self.processes),
            "the exit of all processes that the test started, and of their descendants",
            timeout_s,
        )

    def assert_no_sanitizer_report(self) -> None:
        for process in self.processes:
            stderr = process.read_stderr()
            assert not any(marker in stderr for marker in SANITIZER_REPORT_MARKERS), f"{process}: {stderr}"

    def kill_processes(self) -> None:
        """Kill every process that the test started. A test that does not finish its job ends with this."""
        for process in self.processes:
            process.send_signal(signal.SIGKILL)
        for process in self.processes:
            process.kill_session()

    def format_diagnostics(self) -> str:
        lines = [line for process in self.processes[:24] for line in format_process(process)]
        if self.last_status is None:
            with contextlib.suppress(AssertionError, OSError, subprocess.SubprocessError):
                self.get_status(DIAGNOSTIC_STATUS_TIMEOUT_S)
        lines += format_job(self.job_directory, self.last_status)
        return "\n".join([f"logs: {self.directory}", *lines])
