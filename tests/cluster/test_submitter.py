"""`lifeline submit` against mocks of Slurm, for faults that a real Slurm does not produce on demand."""

import json
import signal

import pytest

from mock_slurm import MockSlurm
from processes import BIN_DIRECTORY, wait_until

MAX_NODE_COUNT = 4


@pytest.fixture(name="slurm")
def create_mock_slurm(cluster):
    slurm = MockSlurm(cluster, MAX_NODE_COUNT)
    yield slurm
    slurm.stop_submitters()


def wait_for_full_allocation(slurm):
    wait_until(lambda: slurm.read_state()["active_count"] == MAX_NODE_COUNT, "a full allocation")


def assert_limit_is_kept(slurm, expected_submitted_count):
    slurm.wait_for_calls("squeue", 8)
    state = slurm.read_state()
    assert (state["max_active_count"], len(state["jobs"])) == (MAX_NODE_COUNT, expected_submitted_count)


def test_jobs_of_another_cluster_are_counted_replaced_and_taken_over(slurm):
    submitter = slurm.start_submitter("--sbatch-option=--clusters=other")
    wait_for_full_allocation(slurm)
    slurm.end_jobs(1, "PREEMPTED")
    wait_for_full_allocation(slurm)
    assert_limit_is_kept(slurm, MAX_NODE_COUNT + 1)
    submitter.send_signal(signal.SIGKILL)
    slurm.start_submitter("--sbatch-option=--clusters=other")
    assert_limit_is_kept(slurm, MAX_NODE_COUNT + 1)


def test_jobs_that_squeue_never_lists_are_not_submitted_again(slurm):
    slurm.update_state(squeue_fault="empty")
    submitter = slurm.start_submitter()
    assert_limit_is_kept(slurm, MAX_NODE_COUNT)
    assert "squeue does not list 4 submitted jobs" in submitter.read_stderr()
    submitter.send_signal(signal.SIGKILL)
    slurm.start_submitter()
    assert_limit_is_kept(slurm, MAX_NODE_COUNT)


def test_jobs_that_squeue_stops_listing_are_cancelled_before_their_replacement(slurm):
    slurm.start_submitter()
    assert_limit_is_kept(slurm, MAX_NODE_COUNT)
    slurm.update_state(squeue_fault="empty")
    assert_limit_is_kept(slurm, 2 * MAX_NODE_COUNT)


def test_jobs_that_slurm_has_forgotten_are_replaced(slurm):
    slurm.start_submitter()
    assert_limit_is_kept(slurm, MAX_NODE_COUNT)
    slurm.end_jobs(2, "FORGOTTEN")
    wait_for_full_allocation(slurm)
    assert_limit_is_kept(slurm, MAX_NODE_COUNT + 2)


def test_array_that_exists_after_a_timeout_of_sbatch_is_counted(slurm):
    slurm.update_state(sbatch_fault="timeout")
    slurm.start_submitter()
    assert_limit_is_kept(slurm, MAX_NODE_COUNT)


@pytest.mark.parametrize("program", ["squeue", "sbatch"])
def test_earlier_errors_do_not_delay_a_replacement(slurm, program):
    slurm.start_submitter()
    wait_for_full_allocation(slurm)
    for _ in range(5):
        slurm.update_state(**{f"{program}_fault": "error"})
        slurm.end_jobs(1, "PREEMPTED")
        slurm.wait_for_calls(program, 3)
        slurm.update_state(**{f"{program}_fault": None})
        poll_count = slurm.read_state()["call_counts"]["squeue"]
        wait_for_full_allocation(slurm)
    # The thirteenth delay of a backoff that is never reset lasts 130 poll intervals.
    assert slurm.read_state()["last_submission_poll_count"] - poll_count <= 8


def test_variables_of_an_enclosing_job_do_not_reach_sbatch(slurm):
    variables = ["SLURM_JOB_ID=7", "SLURM_CPUS_PER_TASK=1", "SLURM_MEM_PER_CPU=100", "SLURM_CONF=/site.conf"]
    slurm.start_submitter(variables=variables)
    wait_for_full_allocation(slurm)
    assert slurm.read_state()["sbatch_variables"] == ["SLURM_CONF"]


def test_cancel_ends_a_submission_whose_jobs_have_not_started(cluster, search, slurm):
    program = [BIN_DIRECTORY / cluster.program, *search.get_arguments()]
    submitter = slurm.start_submitter("--job-dir", cluster.job_directory, program=program)
    wait_for_full_allocation(slurm)
    cluster.run_tool("cancel", "--timeout-s", 1).assert_exit_code(0)
    cluster.run_process("/bin/sh", "-c", slurm.read_state()["sbatch_command"]).assert_exit_code(1)
    slurm.end_jobs(MAX_NODE_COUNT, "FAILED")
    submitter.assert_exit_code(1)
    assert "cancelled" in submitter.read_stderr() and slurm.read_state()["active_count"] == 0
    cluster.run_tool("restart").assert_exit_code(0)
    search.start_job(1)
    search.finish_job()


def test_discarded_tasks_do_not_hide_the_progress_of_new_ones(cluster, search, slurm):
    def run_until_task_count(task_count, worker_count):
        options = [*search.get_arguments(), "--checkpoint-interval-ms", 20]
        node = cluster.start_node(*options, worker_count=worker_count)
        run_number = int(node.wait_for_event("founded")["detail"].split()[1])
        wait_until(lambda: count_sampled_tasks(run_number) > task_count, "a sample with more tasks")
        node.send_signal(signal.SIGINT)
        node.assert_exit_code(75)
        return count_sampled_tasks(run_number)

    def count_sampled_tasks(run_number):
        path = cluster.job_directory / "timeline.jsonl"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        samples = [sample for sample in map(json.loads, lines) if sample["run_number"] == run_number]
        return samples[-1]["task_count"] if samples else 0

    discarded_count = run_until_task_count(50_000, 64)
    cluster.run_tool("restart", "--from-root").assert_exit_code(0)
    submitter = slurm.start_submitter("--job-dir", cluster.job_directory)
    task_count = 0
    for _ in range(5):
        wait_until(lambda: slurm.read_state()["active_count"] or not submitter.is_running(), "an allocation")
        task_count = run_until_task_count(task_count, 1)
        slurm.end_jobs(MAX_NODE_COUNT, "FAILED")
    assert task_count < discarded_count
    wait_until(lambda: slurm.read_state()["active_count"] or not submitter.is_running(), "an allocation")
    assert submitter.is_running(), submitter.read_stderr()
