"""A job says what it computed, and who may read and change it."""

import json
import os
import shlex
import shutil
import signal
import stat
import subprocess

import pytest
from processes import BIN_DIRECTORY, wait_until
from trees import SMALL_TREE

KNAPSACK = "lifeline-knapsack"
LONG_JOB = SMALL_TREE.get_timed_arguments(600, 2)
MARKUP_NAME = "<script>alert(1)<%2Fscript> '$(id)' \x1b[2J\n.txt"
OWNER_ID, COLLEAGUE_ID, GROUP_ID = 61001, 61002, 61000

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root to act as two users")


def test_every_document_names_the_program_arguments_and_input_files(cluster):
    input_path = cluster.directory / MARKUP_NAME
    input_path.write_text("2 10\n5 4\n6 7\n")
    cluster.program = KNAPSACK
    cluster.start_launcher("--workers", 1, input_path.name, "--window", 1).assert_exit_code(0)
    for document in (
        json.loads((cluster.job_directory / "job.json").read_text()),
        cluster.read_result(),
        cluster.get_status(),
    ):
        assert document["program"] == str(BIN_DIRECTORY / KNAPSACK)
        assert document["arguments"] == {"file": MARKUP_NAME, "--window": "1"}
        (input_file,) = document["input_files"]
        assert (input_file["argument"], input_file["path"], input_file["size"]) == (
            "file",
            str(input_path),
            13,
        )
    text = cluster.run_tool("status").read_stdout()
    assert "\x1b" not in text
    (command,) = [line.split(None, 1)[1] for line in text.splitlines() if line.startswith("command")]
    words = subprocess.run(["bash", "-c", f"printf '%s\\0' {command}"], capture_output=True, text=True).stdout
    assert sorted(words.split("\0")[:-1]) == sorted(
        [str(BIN_DIRECTORY / KNAPSACK), MARKUP_NAME, "--window", "1"]
    )
    page = cluster.run_tool("report", "--output", "-").read_stdout()
    assert "<script" not in page and "&lt;script&gt;alert(1)" in page and KNAPSACK in page


def test_refusal_names_the_input_file_that_differs(cluster):
    cluster.program = KNAPSACK
    for name, capacity in [("first.txt", 10), ("copy.txt", 10), ("second.txt", 11)]:
        (cluster.directory / name).write_text(f"2 {capacity}\n5 4\n6 7\n")
    for name, exit_code in [("first.txt", 0), ("copy.txt", 0), ("second.txt", 1)]:
        cluster.start_launcher("--workers", 1, name).assert_exit_code(exit_code)
    assert 'first.txt" (13 bytes' in cluster.processes[-1].read_stderr()
    assert 'second.txt" (13 bytes' in cluster.processes[-1].read_stderr()


@pytest.mark.parametrize("uses_seed", [False, True])
def test_joiner_is_told_which_argument_differs(cluster, uses_seed):
    cluster.program = "lifeline-leaf-search"
    [founder] = cluster.start_busy_nodes(1, 10**9, "--sleep-us", 1000)
    seed = ["--job-dir", "private", "--seed", founder.get_address(), "--token-file", "job/token"]
    assert cluster.get_status()["arguments"] == {"leaf_count": str(10**9), "--sleep-us": "1000"}
    joiner = cluster.start_node(*(seed if uses_seed else []), 10**9, "--sleep-us", 999, "--padding", 1)
    joiner.assert_exit_code(1)
    assert '--sleep-us is "1000" in the job, and "999" here' in joiner.read_stderr()
    assert '--padding is not given in the job, and "1" here' in joiner.read_stderr()
    assert "leaf_count" not in joiner.read_stderr()
    cluster.kill_processes()


@pytest.mark.parametrize("exists", [False, True])
def test_no_file_is_writable_by_others_under_any_umask(cluster, exists):
    if exists:
        cluster.job_directory.mkdir()
        cluster.job_directory.chmod(0o775)
    cluster.command_prefix = ["sh", "-c", 'umask 0 && exec "$@"', "sh"]
    launcher = cluster.start_launcher("--workers", 2, *LONG_JOB)
    cluster.take_snapshot()
    launcher.send_signal(signal.SIGINT)
    launcher.assert_exit_code(75)
    cluster.run_tool("cancel").assert_exit_code(0)
    assert stat.S_IMODE(cluster.job_directory.stat().st_mode) == 0o700
    assert [path for path in cluster.job_directory.rglob("*") if path.stat().st_mode & 0o022] == []


def act_as_user(cluster, user_id):
    identity = ["setpriv", f"--reuid={user_id}", f"--regid={GROUP_ID}", "--clear-groups"]
    cluster.command_prefix = [*identity, "sh", "-c", 'umask 002 && exec "$@"', "sh"]


@requires_root
def test_colleague_can_only_read_and_only_once_the_owner_shares(cluster):
    os.chown(cluster.directory, OWNER_ID, GROUP_ID)
    cluster.directory.chmod(0o770)
    program, tool = (
        shutil.copy(BIN_DIRECTORY / name, cluster.directory) for name in (cluster.program, "lifeline")
    )

    def run_tool(user_id, command):
        act_as_user(cluster, user_id)
        return cluster.run_process(tool, *shlex.split(command), "--job-dir", cluster.job_directory)

    act_as_user(cluster, OWNER_ID)
    node = cluster.start_node(*LONG_JOB, program=program)
    node.wait_for_event("first_task")
    assert "lifeline share" in run_tool(COLLEAGUE_ID, "status").read_stderr()
    run_tool(OWNER_ID, "share").assert_exit_code(0)
    wait_until(
        lambda: json.loads(run_tool(COLLEAGUE_ID, "status --json").read_stdout())["task_count"], "tasks"
    )
    assert run_tool(COLLEAGUE_ID, "status").read_stdout().startswith("running")
    run_tool(COLLEAGUE_ID, "cancel").assert_exit_code(1)
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    assert json.loads(run_tool(COLLEAGUE_ID, "status --json").read_stdout())["state"] == "suspended"

    # The permissions of a directory that release 0.1 wrote under this umask.
    paths = sorted(cluster.job_directory.rglob("*"))
    for path in [cluster.job_directory, *paths]:
        path.chmod(path.stat().st_mode | (0 if path.name == "token" else 0o020))
    for command in ("cancel", "restart", "restart --from-root", "share --revoke"):
        process = run_tool(COLLEAGUE_ID, command)
        process.assert_exit_code(1)
        assert "only its owner" in process.read_stderr()
    for command in ("node", "run"):
        cluster.run_process(program, command, "--job-dir", cluster.job_directory).assert_exit_code(1)
    assert sorted(cluster.job_directory.rglob("*")) == paths
    run_tool(OWNER_ID, "share --revoke").assert_exit_code(0)
    run_tool(COLLEAGUE_ID, "status").assert_exit_code(1)
