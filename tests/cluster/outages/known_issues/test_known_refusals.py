"""A valid program, input or file system is accepted, and an error affects only what has caused it."""

import shutil
import subprocess

import pytest
from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from limit_job import read_printed_result

from processes import BIN_DIRECTORY


@mark_known_issue("the writes or the values of these variables cannot be compared", True)
@pytest.mark.parametrize(("option", "cause"), [("--table", "is stripped"), ("--map", "::units`")])
def test_instances_may_be_stripped_and_use_constant_maps(cluster, option, cause):
    program = shutil.copy(BIN_DIRECTORY / "root-helper-search", cluster.directory)
    if HAS_TRIGGER and cause == "is stripped":
        subprocess.run(["strip", program], check=True)
    (cluster.directory / "instances.txt").write_text(f"{option if HAS_TRIGGER else '--table'}\n" * 2)
    process = cluster.run_process(program, "run", "--workers", 1, "--json", "--instances", "instances.txt")
    exit_code, stderr = process.wait_for_exit(), process.read_stderr()
    assert_promise(exit_code == 0, stderr, exit_code in (1, 2) and cause in stderr)
    assert [line["result"] for line in read_printed_result(process)["instances"]] == [16, 16]
