"""A copy or a backup of a job resumes, and neither needs nor changes the files of the original."""

import shutil

import pytest
from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import BIN_DIRECTORY
from saved_job import Project, make_saved_project, transfer_project, unpack_version_1_project

FORBIDDEN_STAT_EXIT_CODE = 99
OWNERSHIP_REASON = "nothing tells the original from the copy, so the first to run owns the partial file"
VERSION_1_ORIGINAL_DIRECTORY = "/tmp/lifeline-sample"  # The problem in the sample's archive has this path.


def prepare_version_1_project(cluster):
    """Without the trigger, one run upgrades the job directory."""
    project = unpack_version_1_project(cluster)
    if not HAS_TRIGGER:
        project.suspend_after_progress()
    return project


def assert_resume_promise(project, expected_error_text):
    """Only a failure with `expected_error_text` is the known issue."""
    process = project.resume_job()
    assert_promise(
        process.get_exit_code() == 0 or expected_error_text not in process.read_stderr(),
        process.read_stderr(),
    )
    project.assert_exact_answer(process)
    assert "from snapshot" in process.read_stderr()


@pytest.mark.parametrize(
    "original_kind",
    [
        # A copy leaves a partial file alone that has lines beyond the snapshot.
        pytest.param("renamed", marks=mark_known_issue(OWNERSHIP_REASON, False)),
        pytest.param("version_1", marks=mark_known_issue(OWNERSHIP_REASON, True)),
    ],
)
def test_original_resumes_after_a_copy_of_its_transferred_job_directory(cluster, original_kind):
    if original_kind == "version_1":
        original = prepare_version_1_project(cluster)
    else:
        original = transfer_project(make_saved_project(cluster))
        if HAS_TRIGGER:
            original.job_directory = original.job_directory.rename(original.directory / "renamed-job")
    copy = Project(cluster, original.directory)
    copy.job_directory = shutil.copytree(original.job_directory, original.directory / "copy")
    copy.assert_resumed()
    copy.solution_path.rename(cluster.directory / "solutions-of-the-copy.jsonl")
    assert_resume_promise(original, "is missing")


@mark_known_issue("only the original's directories can tell whose files the copy has", True)
@pytest.mark.parametrize("copy_kind", ["block_level_clone", "version_1", "without_partial_file"])
def test_node_on_a_copy_does_not_wait_for_the_file_system_of_the_original(cluster, copy_kind):
    """A stat() in the original's directory ends the process, where a stalled file system would block it."""
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libforbidden-stat.so'}"]
    if copy_kind == "version_1":
        copy, original_directory = prepare_version_1_project(cluster), VERSION_1_ORIGINAL_DIRECTORY
    else:
        original_directory = make_saved_project(cluster).directory
        # Like a block-level clone, a rename gives the same inode numbers under another path.
        copy_tree = shutil.move if HAS_TRIGGER and copy_kind == "block_level_clone" else shutil.copytree
        copy = Project(cluster, copy_tree(original_directory, cluster.directory / "copy"))
    is_incomplete = HAS_TRIGGER and copy_kind == "without_partial_file"
    if is_incomplete:
        copy.list_parts()[0].unlink()
    cluster.command_prefix.append(f"FORBIDDEN_PATH={original_directory}")
    process = copy.resume_job()
    assert_promise(
        process.get_exit_code() != FORBIDDEN_STAT_EXIT_CODE
        and f"exited with code {FORBIDDEN_STAT_EXIT_CODE}" not in process.read_stderr(),
        f"the launcher or its node has accessed {original_directory}",
    )
    if is_incomplete:
        process.assert_exit_code(1)
    else:
        copy.assert_exact_answer(process)
