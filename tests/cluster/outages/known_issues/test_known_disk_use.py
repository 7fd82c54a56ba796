"""A job resumes on a file system that has space for its solutions."""

import subprocess

import pytest
from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import wait_until
from saved_job import PROGRAM, RESUME_WORKER_COUNT, Project

UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount"]


@mark_known_issue("a transferred partial file with unsaved lines is copied, and never shortened", True)
def test_killed_job_resumes_on_a_file_system_with_space_for_one_solution_file(cluster):
    """The complete file has 1 MB, and the partial one over 0.5 MB."""
    if subprocess.run([*UNSHARE_COMMAND, "mount", "-t", "tmpfs", "tmpfs", cluster.directory]).returncode != 0:
        pytest.skip("a small file system needs a user and a mount namespace")
    project = Project(cluster, cluster.directory / "project")
    project.solution_path.parent.mkdir(parents=True)
    cluster.program, cluster.job_directory = PROGRAM, project.job_directory
    node = cluster.start_node("--checkpoint-interval-ms", 20, *project.get_arguments(), worker_count=1)
    wait_until(lambda: project.measure_output_size() > 10_000, "solutions")
    cluster.take_snapshot()
    wait_until(lambda: project.measure_output_size() > 500_000, "half of the solutions")
    cluster.kill_nodes([node])
    (cluster.directory / "target").mkdir()
    script = 'mount -t tmpfs -o "size=$0" tmpfs target && mv project target && exec "$@"'
    cluster.command_prefix = [*UNSHARE_COMMAND, "sh", "-c", script, "1400k" if HAS_TRIGGER else "4m"]
    options = ["--workers", RESUME_WORKER_COUNT, "--job-dir", "target/project/job"]
    process = cluster.run_process(PROGRAM, "run", *options)
    assert process.get_exit_code() == 0 or "No space left on device" in process.read_stderr()
    assert_promise(process.get_exit_code() == 0, process.read_stderr())
