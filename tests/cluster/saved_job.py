"""A suspended job with a solution file, for tests that copy, move and damage its files."""

import json
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster
from processes import Document, Process, wait_until

PROGRAM = "lifeline-leaf-search"
LEAF_COUNT = 20_000
# The leaves sleep for 12 s in all. A resume with many workers is short.
SEARCH_ARGUMENTS = [LEAF_COUNT, "--sleep-us", 40_000, "--padding", 40]
RESUME_WORKER_COUNT = 48
# The job keeps its partial file beside FILE, as on another file system or in an earlier release.
BESIDE_FILE_OPTIONS = ["--temporary-job-dir"]
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount"]


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def get_mark_name(part_name: str) -> str:
    """R134: a later run leaves this file beside a partial file that it has not taken over."""
    return f".{part_name.replace('.part-', '.run-')}.replaced"


class Project:
    """A directory that holds the job directory `job` and the solution file `output/leaves.jsonl`."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.job_directory = directory / "job"
        self.solution_path = directory / "output" / "leaves.jsonl"

    def get_arguments(self) -> list[object]:
        return [*SEARCH_ARGUMENTS, "--solutions", self.solution_path]

    def list_parts(self) -> list[Path]:
        return [path for path in self.list_solution_files() if path.match("*.part-*[0-9]")]

    def list_solution_files(self) -> list[Path]:
        directories = [self.job_directory / "partial-solutions", self.solution_path.parent]
        return sorted(path for directory in directories for path in directory.glob("*"))

    def list_snapshots(self) -> list[Path]:
        return sorted(self.job_directory.glob("run-*/snapshot-*"))

    def run_tool(self, command: str, *arguments: object) -> Process:
        return self.cluster.run_process("lifeline", command, "--job-dir", self.job_directory, *arguments)

    def suspend_after_progress(self, *arguments: object) -> None:
        """Start or resume the job on one node, and suspend it once it has written new lines."""
        self.solution_path.parent.mkdir(parents=True, exist_ok=True)
        size = sum(path.stat().st_size for path in self.list_parts())
        options = ["--job-dir", self.job_directory, "--checkpoint-interval-ms", 20]
        node = self.cluster.start_node(*options, *arguments, program=PROGRAM)
        node.wait_for_event("first_task")
        wait_until(lambda: self.measure_output_size() > size + 10_000, "new lines")
        node.send_signal(signal.SIGINT)
        node.assert_exit_code(75)

    def measure_output_size(self) -> int:
        try:
            return sum(path.stat().st_size for path in self.list_solution_files())
        except FileNotFoundError:  # A file was renamed.
            return 0

    def resume_job(self, *arguments: object, program: str = PROGRAM) -> Process:
        options = ["--workers", RESUME_WORKER_COUNT, "--json", "--job-dir", self.job_directory]
        return self.cluster.run_process(program, "run", *options, *arguments)

    def assert_exact_answer(self, process: Process) -> Document:
        process.assert_exit_code(0)
        document: Document = json.loads(process.read_stdout())
        assert document["result"]["leaf_count"] == LEAF_COUNT and document["result"]["order_hash"] == 0
        assert abs(document["result"]["harmonic_sum"] - sum(1 / n for n in range(1, LEAF_COUNT + 1))) < 1e-9
        lines = self.solution_path.read_text().splitlines()
        assert sorted(map(json.loads, lines)) == [[leaf, "x" * 40] for leaf in range(LEAF_COUNT)]
        return document

    def assert_resumed(self, *arguments: object) -> Document:
        process = self.resume_job(*arguments)
        document = self.assert_exact_answer(process)
        assert "from snapshot" in process.read_stderr()
        return document


def make_saved_project(cluster: Cluster, suspension_count: int = 2, is_beside_file: bool = False) -> Project:
    """Each suspension is a run with one snapshot. `is_beside_file` keeps the partial file in `output`."""
    project = Project(cluster, cluster.directory / "project")
    for _ in range(suspension_count):
        project.suspend_after_progress(*project.get_arguments(), *BESIDE_FILE_OPTIONS * is_beside_file)
    return project


def transfer_project(source: Project) -> Project:
    """Like a move to another file system, this changes every inode number."""
    cluster = source.cluster
    project = Project(cluster, shutil.copytree(source.directory, cluster.directory / "transferred"))
    shutil.rmtree(source.directory)
    return project


def unpack_version_1_project(cluster: Cluster) -> Project:
    shutil.unpack_archive(Path(__file__).parent / "snapshots/version-1-solutions.tar.gz", cluster.directory)
    project = Project(cluster, cluster.directory / "project")
    project.run_tool("restart", "--accept-build").assert_exit_code(0)
    return project


def resume_on_small_file_system(cluster: Cluster, *options: object) -> Process:
    """Move a killed job to 1.4 MB of space. Its complete file has 1 MB, and the partial one over 0.5 MB."""
    if subprocess.run([*UNSHARE_COMMAND, "mount", "-t", "tmpfs", "tmpfs", cluster.directory]).returncode != 0:
        pytest.skip("a small file system needs a user and a mount namespace")
    project = Project(cluster, cluster.directory / "project")
    project.solution_path.parent.mkdir(parents=True)
    cluster.program, cluster.job_directory = PROGRAM, project.job_directory
    arguments = ["--checkpoint-interval-ms", 20, *project.get_arguments(), *options]
    node = cluster.start_node(*arguments, worker_count=1)
    wait_until(lambda: project.measure_output_size() > 10_000, "solutions")
    cluster.take_snapshot()
    wait_until(lambda: project.measure_output_size() > 500_000, "half of the solutions")
    cluster.kill_nodes([node])
    (cluster.directory / "target").mkdir()
    script = 'mount -t tmpfs -o "size=$0" tmpfs target && mv project target && exec "$@"'
    cluster.command_prefix = [*UNSHARE_COMMAND, "sh", "-c", script, "1400k"]
    resume_options = ["--workers", RESUME_WORKER_COUNT, "--job-dir", "target/project/job"]
    return cluster.run_process(PROGRAM, "run", *resume_options)
