"""--time-limit-s suspends the job and prints its incumbent, however its nodes are started and replaced."""

import json
import signal
import time

import pytest

from mock_slurm import MockSlurm
from processes import BIN_DIRECTORY, wait_until

PROGRAM = "lifeline-slow-bound-search"  # It takes 20 s on one worker.
TIME_LIMIT_CAUSE = "--time-limit-s has expired"
FREQUENT_CHECKPOINTS = ("--checkpoint-interval-ms", 50)


@pytest.fixture(name="slurm")
def create_mock_slurm(cluster):
    slurm = MockSlurm(cluster, 2)
    yield slurm
    slurm.stop_submitters()


def assert_incumbent_is_printed(process):
    process.assert_exit_code(75)
    status = json.loads(process.read_stdout())
    assert (status["state"], status["cause"]) == ("suspended", TIME_LIMIT_CAUSE)
    assert status["proven_bound"] <= status["incumbent"]["value"]


def test_limit_outlives_the_node_that_has_it(cluster):
    """The limits of the replacements do not expire within the test."""
    cluster.program = PROGRAM
    options = ["--default-problem", "--json", *FREQUENT_CHECKPOINTS]
    node = cluster.start_node(*options, "--time-limit-s", 6, worker_count=1)
    node.wait_for_event("first_task")
    for _ in range(2):
        successor = cluster.start_node(*options, "--time-limit-s", 3600, worker_count=1)
        successor.wait_for_event("joined")
        cluster.remove_nodes([node])
        node = successor
    assert_incumbent_is_printed(node)
    cluster.start_node(*options, worker_count=64).assert_exit_code(0)


def test_limit_outlives_the_launcher_that_has_it(cluster):
    """The joiner has no workers, so only the limit can end it."""
    cluster.program = PROGRAM
    launcher = cluster.start_launcher("--workers", 1, *FREQUENT_CHECKPOINTS, "--time-limit-s", 15)
    wait_until((cluster.job_directory / "progress.json").exists, "an incumbent")
    joiner = cluster.start_node("--json", worker_count=0)
    joiner.wait_for_event("joined")
    launcher.send_signal(signal.SIGTERM)
    assert_incumbent_is_printed(joiner)


def test_node_with_the_directory_prints_the_incumbent_at_the_limit_of_a_seed_member(cluster):
    cluster.program = PROGRAM
    founder = cluster.start_node("--default-problem", "--json", *FREQUENT_CHECKPOINTS, worker_count=0)
    founder.wait_for_event("joined")
    options = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
    member = cluster.start_node(*options, "--job-dir", "private", "--time-limit-s", 8, worker_count=1)
    assert_incumbent_is_printed(founder)
    member.assert_exit_code(75)


def start_submission(cluster, slurm, *node_options):
    program = [BIN_DIRECTORY / PROGRAM, *FREQUENT_CHECKPOINTS, *node_options]
    options = ["--job-dir", cluster.job_directory, "--cpus-per-node", 1, "--json"]
    return slurm.start_submitter(*options, program=program)


def start_submitter(cluster, slurm, time_limit_s, *node_options):
    """Return it once the allocation is full."""
    limit_options = ["--time-limit-s", time_limit_s] if time_limit_s else []
    submitter = start_submission(cluster, slurm, *node_options, *limit_options)
    wait_until(lambda: "2 running" in submitter.read_stderr(), "a full allocation")
    return submitter


def start_slurm_job(cluster, slurm):
    return cluster.start_process("/bin/sh", "-c", slurm.read_state()["sbatch_command"])


def count_runs(cluster):
    return len(list(cluster.job_directory.glob("run-*")))


def test_submission_ends_at_its_limit_and_can_be_repeated(cluster, slurm):
    for run_count in (1, 2):
        submitter = start_submitter(cluster, slurm, 2)
        node = start_slurm_job(cluster, slurm)
        node.assert_exit_code(75)
        start_slurm_job(cluster, slurm).assert_exit_code(75)  # It was pending until now.
        slurm.end_jobs(2, "FAILED")
        assert_incumbent_is_printed(submitter)
        state = slurm.read_state()
        assert (state["active_count"], len(state["jobs"])) == (0, 2 * run_count)
        assert count_runs(cluster) == run_count


def test_submission_resumes_with_another_time_limit(cluster, slurm):
    submitter = start_submitter(cluster, slurm, 3600)
    node = start_slurm_job(cluster, slurm)
    cluster.wait_for_status(lambda status: status["task_count"], "a task")
    submitter.send_signal(signal.SIGKILL)
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    slurm.end_jobs(2, "FAILED")
    start_submitter(cluster, slurm, 7200)
    assert "--time-limit-s 7200" in slurm.read_state()["sbatch_command"]


@pytest.mark.parametrize("first_limit_s, second_limit_s", [(None, 4), (3600, None), (3600, 4)])
def test_other_time_limit_is_refused_while_jobs_have_the_first(cluster, slurm, first_limit_s, second_limit_s):
    start_submitter(cluster, slurm, first_limit_s)
    node = cluster.start_node("--default-problem", program=PROGRAM, worker_count=0)
    node.wait_for_event("joined")
    submitter = start_submission(cluster, slurm, *[f"--time-limit-s={second_limit_s}"] * bool(second_limit_s))
    submitter.assert_exit_code(2)
    assert "another --time-limit-s" in submitter.read_stderr() and "scancel" in submitter.read_stderr()
    start_submitter(cluster, slurm, first_limit_s, "--leave-timeout-ms", 5000)
    assert len(slurm.read_state()["jobs"]) == 2
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)


def test_other_time_limit_replaces_the_pending_jobs_of_an_expired_one(cluster, slurm):
    submitter = start_submitter(cluster, slurm, 2)
    slurm.stop_submitters()
    submitter.wait_for_exit()
    start_slurm_job(cluster, slurm).assert_exit_code(75)
    slurm.end_jobs(2, "PENDING")
    start_submitter(cluster, slurm, None)
    state = slurm.read_state()
    assert (state["active_count"], len(state["jobs"])) == (2, 4)
    assert "--time-limit-s" not in state["sbatch_command"]


def test_submission_ends_although_no_node_reaches_the_limit(cluster, slurm):
    """All nodes are reclaimed at once, again and again, and a second submitter takes over."""
    time_limit_s = 5
    submitter = start_submitter(cluster, slurm, time_limit_s)
    deadline_path = cluster.job_directory / "slurm/deadline"
    deadline = time.monotonic() + 6 * time_limit_s
    while True:
        assert time.monotonic() < deadline, "the replacements have postponed the limit"
        node = start_slurm_job(cluster, slurm)
        wait_until((cluster.job_directory / "progress.json").exists, "an incumbent")
        time.sleep(1)
        if not node.is_running():
            break
        node.send_signal(signal.SIGKILL)
        node.wait_for_exit()
        if len(slurm.submitters) == 1:
            expected_deadline = deadline_path.read_text()
            submitter = start_submitter(cluster, slurm, time_limit_s)
            assert deadline_path.read_text() == expected_deadline
        slurm.end_jobs(2, "PREEMPTED")
    node.assert_exit_code(75)
    slurm.end_jobs(2, "FAILED")
    assert_incumbent_is_printed(submitter)
    assert slurm.read_state()["active_count"] == 0
