"""`lifeline submit` counts and adopts only the Slurm jobs of its own command, against mocks of Slurm."""

import shutil
import signal

import pytest

from mock_slurm import MockSlurm
from processes import BIN_DIRECTORY, wait_until

MAX_NODE_COUNT = 2
JOB_OPTION = "--job-dir=job"


@pytest.fixture(name="slurm")
def create_mock_slurm(cluster):
    slurm = MockSlurm(cluster, MAX_NODE_COUNT)
    yield slurm
    slurm.stop_submitters()


def wait_for_full_allocation(slurm):
    wait_until(lambda: slurm.read_state()["active_count"] >= MAX_NODE_COUNT, "a full allocation")


@pytest.mark.parametrize("deletes_directory", [False, True])
def test_queued_jobs_of_another_command_are_not_adopted(cluster, slurm, deletes_directory):
    slurm.start_submitter(JOB_OPTION, program=["/bin/true", "first"])
    wait_for_full_allocation(slurm)
    slurm.stop_submitters()
    if deletes_directory:
        shutil.rmtree(cluster.job_directory)
    for _ in range(2):
        submitter = slurm.start_submitter(JOB_OPTION, program=["/bin/true", "second"])
        submitter.assert_exit_code(2)
        assert "scancel --name lifeline-" in submitter.read_stderr()
    assert slurm.read_state()["active_count"] == MAX_NODE_COUNT
    slurm.end_jobs(MAX_NODE_COUNT, "CANCELLED")
    slurm.start_submitter(JOB_OPTION, program=["/bin/true", "second"])
    wait_for_full_allocation(slurm)


def test_concurrent_submitters_keep_the_limit(slurm):
    slurm.update_state(squeue_delay_s=0.5)
    slurm.start_submitter()
    slurm.wait_for_calls("squeue", 1)
    submitters = [slurm.submitters[0], slurm.start_submitter(), slurm.start_submitter()]
    wait_until(lambda: [process.get_exit_code() for process in submitters].count(75) == 2, "two takeovers")
    wait_for_full_allocation(slurm)
    slurm.wait_for_calls("squeue", 2)
    assert slurm.read_state()["max_active_count"] == MAX_NODE_COUNT


def test_jobs_that_exit_in_the_grace_time_of_a_preemption_are_no_failures(slurm):
    submitter = slurm.start_submitter()
    for final_state in ["COMPLETED", "FAILED"] * 3:
        wait_for_full_allocation(slurm)
        slurm.end_jobs(MAX_NODE_COUNT, final_state, preempt_time="2026-01-08T18:00:00")
    for _ in range(3):
        wait_for_full_allocation(slurm)
        slurm.end_jobs(MAX_NODE_COUNT, "FAILED")
    submitter.assert_exit_code(1)
    assert "exited without progress" in submitter.read_stderr()


def test_output_of_slurm_needs_no_disk_and_logs_are_not_writable_by_the_group(cluster, slurm):
    cluster.command_prefix = ["sh", "-c", 'umask 002 && exec "$@"', "sh"]
    slurm.start_submitter()
    wait_for_full_allocation(slurm)
    state = slurm.read_state()
    assert state["sbatch_output"].startswith("/memfd:")
    assert state["sbatch_umask"] == 0o022 and state["sbatch_command"].startswith("umask 002; ")


def test_suspended_job_is_cancelled_and_replaced(slurm):
    slurm.start_submitter()
    wait_for_full_allocation(slurm)
    slurm.end_jobs(1, "SUSPENDED")
    wait_for_full_allocation(slurm)
    assert [job["state"] for job in slurm.read_state()["jobs"]] == ["CANCELLED", "RUNNING", "RUNNING"]


@pytest.mark.parametrize("options", [[], [JOB_OPTION]])
def test_same_command_finds_its_job_in_a_moved_project(cluster, slurm, options):
    project = cluster.directory / "first"
    project.mkdir()
    shutil.copy("/bin/true", project / "search")
    for name in ("first", "second"):
        project = project.rename(cluster.directory / name)
        cluster.command_prefix = ["/usr/bin/env", "-C", project]
        slurm.start_submitter(*options, program=["./search"])
        slurm.wait_for_calls("squeue", 3)
        slurm.stop_submitters()
    assert len(list(project.glob("*/slurm"))) == 1


def test_same_command_takes_over_in_a_moved_job_directory(cluster, slurm):
    shutil.copy("/bin/true", cluster.directory / "search")
    slurm.start_submitter(JOB_OPTION, program=["./search"])
    wait_for_full_allocation(slurm)
    slurm.stop_submitters()
    (cluster.directory / "archive").mkdir()
    cluster.job_directory.rename(cluster.directory / "archive/job")
    submitter = slurm.start_submitter("--job-dir=archive/job", program=["./search"])
    wait_until(lambda: "2 running" in submitter.read_stderr(), "the takeover")


def suspend_member(cluster, search, slurm, job_count):
    """Return the nodes of the search, which stand for the first `job_count` Slurm jobs."""
    slurm.start_submitter(JOB_OPTION)
    wait_for_full_allocation(slurm)
    # The long lease keeps the stopped node a member, whose replicas the run may need.
    nodes = search.start_job(3, "--lease-ms", 120_000)
    cluster.signal_nodes(nodes[-1:], signal.SIGSTOP)
    slurm.end_jobs(job_count, "SUSPENDED")
    return nodes


def test_suspended_job_outlasts_the_exits_of_new_nodes(cluster, search, slurm):
    suspend_member(cluster, search, slurm, 1)
    for job_count in range(3, 8):  # The first exit may follow progress, and then does not count.
        slurm.end_jobs(1, "FAILED")
        wait_until(lambda: len(slurm.read_state()["jobs"]) == job_count, "a replacement", timeout_s=30)
    assert slurm.submitters[0].is_running() and slurm.read_state()["jobs"][0]["state"] == "SUSPENDED"
    cluster.kill_processes()


def test_suspended_job_outlasts_a_lower_node_limit(cluster, search, slurm):
    suspend_member(cluster, search, slurm, 2)
    slurm.stop_submitters()
    slurm.max_node_count = 1
    slurm.start_submitter(JOB_OPTION)
    slurm.wait_for_calls("squeue", 4)
    assert [job["state"] for job in slurm.read_state()["jobs"]] == ["SUSPENDED"] * 2
    cluster.kill_processes()


def test_suspended_job_of_a_silent_member_is_not_cancelled(cluster, search, slurm):
    nodes = suspend_member(cluster, search, slurm, 1)
    slurm.wait_for_calls("squeue", 8)
    assert slurm.read_state()["jobs"][0]["state"] == "SUSPENDED"
    cluster.signal_nodes(nodes, signal.SIGCONT)  # The run then has no silent member.
    wait_until(lambda: slurm.read_state()["jobs"][0]["state"] == "CANCELLED", "the cancellation")
    search.finish_job()


def test_result_of_another_problem_in_the_directory_is_not_printed(cluster, slurm):
    submitter = slurm.start_submitter(JOB_OPTION, program=[BIN_DIRECTORY / "lifeline-leaf-search", 100])
    wait_for_full_allocation(slurm)
    cluster.program = "lifeline-leaf-search"
    cluster.start_launcher("--workers", 1, 10).assert_exit_code(0)
    submitter.assert_exit_code(1)
    assert "the problem differs" in submitter.read_stderr() and submitter.read_stdout() == ""


def test_result_of_its_own_nodes_is_printed_after_a_rebuild(cluster, slurm):
    cluster.program = shutil.copy(BIN_DIRECTORY / "lifeline-leaf-search", cluster.directory / "search")
    submitter = slurm.start_submitter(JOB_OPTION, program=[cluster.program, 100])
    wait_for_full_allocation(slurm)
    submitter.send_signal(signal.SIGSTOP)
    job_name = submitter.read_stderr().split("Slurm job name ")[1].split()[0]
    cluster.command_prefix = ["env", f"SLURM_JOB_NAME={job_name}"]
    cluster.start_node(100).assert_exit_code(0)
    new_build_path = shutil.copy(cluster.program, cluster.directory / "new-build")
    with open(new_build_path, "ab") as new_build:
        new_build.write(b"\0")
    shutil.move(new_build_path, cluster.program)
    submitter.send_signal(signal.SIGCONT)
    submitter.assert_exit_code(0)
    assert submitter.read_stdout() == cluster.nodes[0].read_stdout()
