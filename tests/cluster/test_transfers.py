"""A copy of a suspended job resumes with its saved work, or is refused with all of its files kept."""

import shutil
import signal

import pytest

from processes import wait_until
from saved_job import PROGRAM, Project, make_saved_project, read_files


def copy_job(source, target, *omitted_patterns):
    ignore = shutil.ignore_patterns(*omitted_patterns)
    shutil.copytree(source.job_directory, target.job_directory, ignore=ignore, dirs_exist_ok=True)


@pytest.fixture(name="target")
def create_target_project(cluster):
    target = Project(cluster, cluster.directory / "target")
    target.solution_path.parent.mkdir(parents=True)
    return target


def test_start_before_the_description_and_the_snapshots_have_arrived_is_refused(cluster, target):
    source = make_saved_project(cluster, 1)
    copy_job(source, target, "job.json", "snapshot-*")
    files = read_files(target.directory)
    process = target.resume_job(*source.get_arguments())
    process.assert_exit_code(1)
    assert "job.json is missing" in process.read_stderr()
    assert read_files(target.directory) == files
    copy_job(source, target)
    target.assert_resumed(*target.get_arguments())


def test_job_that_an_early_node_has_founded_does_not_displace_the_arriving_one(cluster, target):
    source = make_saved_project(cluster, 1)
    copy_job(source, target, "job.json", "snapshot-*", "end.json")
    node = cluster.start_node("--job-dir", target.job_directory, *source.get_arguments(), program=PROGRAM)
    wait_until(lambda: node.read_events("first_task"), "the run of the early node")
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    copy_job(source, target)
    files = read_files(target.directory)
    process = target.resume_job()
    process.assert_exit_code(1)
    assert "run-2 holds the saved work of another job" in process.read_stderr()
    assert files.items() <= read_files(target.directory).items()


def test_copy_writes_to_a_new_path_beside_its_suspended_original(cluster, target):
    source = make_saved_project(cluster, 1)
    copy_job(source, target)
    source_files = read_files(source.directory)
    target.suspend_after_progress(*target.get_arguments())
    target.assert_resumed()
    assert read_files(source.directory) == source_files
    source.assert_resumed()
