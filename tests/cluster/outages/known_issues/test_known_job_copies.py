"""A copy of a job resumes without an access to the directory of the original."""

import shutil

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import BIN_DIRECTORY
from saved_job import Project, make_saved_project


@mark_known_issue("only the recorded path tells a clone, which needs a new job id, from a renamed job", True)
def test_node_on_a_copy_does_not_wait_for_the_file_system_of_the_original(cluster):
    """A stat() in the original's directory ends the process, where a stalled file system would block it."""
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libforbidden-stat.so'}"]
    original_directory = make_saved_project(cluster).directory
    # Like a block-level clone, a rename gives the same inode numbers under another path.
    copy_tree = shutil.move if HAS_TRIGGER else shutil.copytree
    copy = Project(cluster, copy_tree(original_directory, cluster.directory / "copy"))
    cluster.command_prefix.append(f"FORBIDDEN_PATH={original_directory}")
    process = copy.resume_job()
    assert_promise(
        "exited with code 99" not in process.read_stderr(), f"a node has accessed {original_directory}"
    )
    copy.assert_exact_answer(process)
