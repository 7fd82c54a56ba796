"""No other user can replace a file of a job."""

import os
import shutil
import stat

import pytest

from processes import BIN_DIRECTORY
from trees import SMALL_TREE

USER_ID, OTHER_USER_ID, ROOT_ID = 61001, 61002, 0


@pytest.mark.skipif(os.geteuid() != ROOT_ID, reason="only root can act as other users")
@pytest.mark.parametrize("command", ["node", "run"])
@pytest.mark.parametrize(
    ("owner_id", "mode", "expected_mode"),
    [
        (OTHER_USER_ID, 0o777, None),
        (OTHER_USER_ID, 0o1777, None),
        (ROOT_ID, 0o777, None),
        (ROOT_ID, 0o1777, 0o1777),
        (USER_ID, 0o777, 0o700),
    ],
)
def test_directory_that_others_control_is_refused(cluster, command, owner_id, mode, expected_mode):
    cluster.directory.chmod(0o755)
    program = shutil.copy(BIN_DIRECTORY / cluster.program, cluster.directory)
    cluster.job_directory.mkdir()
    os.chown(cluster.job_directory, owner_id, owner_id)
    cluster.job_directory.chmod(mode)
    cluster.command_prefix = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
    options = ["--job-dir", cluster.job_directory, "--workers", 1, "--listen", "127.0.0.1:0"]
    process = cluster.run_process(program, command, *options, *SMALL_TREE.get_arguments())
    if expected_mode is None:
        process.assert_exit_code(1)
        assert f"belongs to user {owner_id}" in process.read_stderr()
        assert list(cluster.job_directory.iterdir()) == []
    else:
        process.assert_exit_code(0)
        assert cluster.read_result()["result"] == SMALL_TREE.get_result()
        assert stat.S_IMODE(cluster.job_directory.stat().st_mode) == expected_mode


def test_report_is_not_writable_by_the_group(cluster):
    cluster.command_prefix = ["sh", "-c", 'umask 002 && exec "$@"', "sh"]
    cluster.start_node(*SMALL_TREE.get_arguments()).assert_exit_code(0)
    cluster.run_tool("report").assert_exit_code(0)
    assert stat.S_IMODE((cluster.job_directory / "report.html").stat().st_mode) == 0o644
