"""`lifeline submit` and the batch script, against a real Slurm."""

import json
import signal

import pytest

from processes import BIN_DIRECTORY, REPOSITORY_DIRECTORY, read_events, wait_until
from slurm import NODE_NAMES, RACKS, Slurm, skip_without_slurm
from trees import SMALL_TREE, T1

LIFELINE = BIN_DIRECTORY / "lifeline"
UTS = BIN_DIRECTORY / "lifeline-uts"


@pytest.fixture(name="slurm")
def start_slurm(cluster):
    skip_without_slurm()
    slurm = Slurm(cluster)
    slurm.wait_for_nodes()
    yield slurm
    slurm.stop_daemons()


def start_submitter(slurm, max_node_count, *arguments):
    return slurm.start_process(
        LIFELINE, "submit", "--max-nodes", max_node_count, "--poll-interval-s", 0.2, "--json", *arguments
    )


def write_program(path, body):
    path.write_text(f"#!/bin/sh\n{body}\n")
    path.chmod(0o755)
    return path


def wait_for_busy_members(slurm, job_directory, member_count, minimum_id=0):
    def find_members():
        assert not (job_directory / "result.json").exists(), "the job ended too early"
        if not (job_directory / "run-1/contacts.json").exists():
            return None
        output = slurm.run_command(LIFELINE, "status", "--json", "--job-dir", job_directory)
        members = json.loads(output)["nodes"]
        is_complete = len(members) == member_count and members[-1]["id"] >= minimum_id
        are_busy = all(member["task_count"] and member["state"] == "active" for member in members)
        return members if is_complete and are_busy else None

    return wait_until(find_members, f"{member_count} busy members")


def test_rack_preemption_and_submitter_restart_keep_the_result_exact(cluster, slurm):
    event_log = cluster.directory / "events.jsonl"
    command = ["--cpus-per-node", 1, "--", UTS, *SMALL_TREE.get_timed_arguments(30, 5)]
    command += ["--event-log", event_log]
    submitter = start_submitter(slurm, 8, *command)
    job_directory = wait_until(lambda: list(cluster.directory.glob("lifeline-job-*")), "the job directory")[0]
    members = wait_for_busy_members(slurm, job_directory, 6)
    assert {member["failure_domain"] for member in members} == {f"top.{rack}" for rack in RACKS}
    assert {member["worker_count"] for member in members} == {1}
    assert len(slurm.list_jobs("PENDING")) == 2

    # The rack of the founder is preempted while no submitter runs.
    submitter.send_signal(signal.SIGKILL)
    founder = members[0]
    assert founder["id"] == 1
    preempted_ids = {node["id"] for node in members if node["failure_domain"] == founder["failure_domain"]}
    preempted_node_names = RACKS[founder["failure_domain"].removeprefix("top.")]
    rigid_job_id = slurm.start_rigid_job(preempted_node_names)
    survivors = wait_for_busy_members(slurm, job_directory, 3)
    assert preempted_ids.isdisjoint(member["id"] for member in survivors)
    wait_until(lambda: len(slurm.list_jobs("PREEMPTED")) == 3, "three preempted jobs")

    submitter = start_submitter(slurm, 8, *command)
    wait_until(lambda: len(slurm.list_jobs("PENDING")) == 5, "three replacements in the queue")
    slurm.run_command("scancel", rigid_job_id)
    wait_for_busy_members(slurm, job_directory, 6, minimum_id=9)
    assert len(slurm.list_jobs("PENDING")) == 2

    submitter.assert_exit_code(0, timeout_s=120)
    document = json.loads(submitter.read_stdout())
    assert document["result"] == SMALL_TREE.get_result()
    assert document["statistics"]["run_count"] == 1
    assert {event["node_id"] for event in read_events(event_log) if event["event"] == "left"} >= preempted_ids
    assert slurm.list_jobs("PENDING,RUNNING") == []
    assert len(slurm.list_jobs("all", "%A")) <= 8 + 3


def test_worker_processes_are_exact_after_a_crash_and_a_preemption(cluster, slurm):
    event_log, leaf_count = cluster.directory / "events.jsonl", 2**15
    command = ["--job-dir", cluster.job_directory, "--cpus-per-node", 1, "--"]
    command += [BIN_DIRECTORY / "process-search", 15, "--leaf-us", 1500, "--objects"]
    command += ["--event-log", event_log]
    command += ["--fault", "segv", "--fault-count", 1, "--fault-path", cluster.directory / "fault-"]
    submitter = start_submitter(slurm, 6, *command)
    members = wait_for_busy_members(slurm, cluster.job_directory, 6)
    rack = members[-1]["failure_domain"]
    slurm.start_rigid_job(RACKS[rack.removeprefix("top.")])
    submitter.assert_exit_code(0, timeout_s=120)
    document = json.loads(submitter.read_stdout())
    assert document["result"]["sums"] == {"leaf_count": leaf_count, "index_sum": sum(range(leaf_count))}
    assert document["statistics"]["run_count"] == 1
    # Slurm signals the worker processes too, which must not count as crashes.
    events = read_events(event_log)
    assert [event["event"] for event in events].count("worker_crashed") == 1
    left_ids = {event["node_id"] for event in events if event["event"] == "left"}
    assert left_ids >= {member["id"] for member in members if member["failure_domain"] == rack}


def test_search_resumes_after_all_nodes_were_preempted(cluster, slurm):
    command = ["--job-dir", cluster.job_directory, "--cpus-per-node", 1, "--", UTS]
    command += ["--leave-timeout-ms", 1000]
    submitter = start_submitter(slurm, 2, *command, *SMALL_TREE.get_timed_arguments(10, 2))
    wait_for_busy_members(slurm, cluster.job_directory, 2)
    rigid_job_id = slurm.start_rigid_job(NODE_NAMES)
    wait_until(lambda: len(slurm.list_jobs("PENDING")) == 2, "two replacements in the queue")
    slurm.run_command("scancel", rigid_job_id)
    submitter.assert_exit_code(0)
    document = json.loads(submitter.read_stdout())
    assert (document["result"], document["statistics"]["run_count"]) == (SMALL_TREE.get_result(), 2)


def test_pending_jobs_are_cancelled_when_the_search_ends(cluster, slurm):
    slurm.start_rigid_job(RACKS["rack1"])
    command = ["--job-dir", cluster.job_directory, "--sbatch-option=--nodelist=node4", "--", UTS]
    submitter = start_submitter(slurm, 20, *command, *T1.get_arguments())
    submitter.assert_exit_code(0)
    assert json.loads(submitter.read_stdout())["result"] == T1.get_result()
    assert slurm.list_jobs("PENDING,RUNNING") == []
    assert slurm.list_jobs("CANCELLED")

    job_ids = slurm.list_jobs("all")
    repeated_submitter = start_submitter(slurm, 20, *command, *T1.get_arguments())
    repeated_submitter.assert_exit_code(0)
    assert repeated_submitter.read_stdout() == submitter.read_stdout()
    assert slurm.list_jobs("all") == job_ids

    other_submitter = start_submitter(slurm, 20, *command, *SMALL_TREE.get_arguments())
    other_submitter.assert_exit_code(1)
    assert other_submitter.read_stdout() == ""
    assert "fingerprint" in other_submitter.read_stderr()


def test_arguments_and_paths_arrive_unchanged(cluster, slurm):
    arguments = ["a b", "", "it's", '"', "$HOME", "`id`", "; touch x", "*", ":", "--", "[1,2]", "++", "%j"]
    arguments += ["back\\slash", "line\r\n#SBATCH --hold", "é", "--max-nodes", "status"]
    job_directory = cluster.directory / "job $x '%j' dir"
    program = write_program(
        cluster.directory / "my $program",
        f"""printf '%s\\0' "$@" > arguments; exec {UTS} "$1" "$2" "$3" "$4" --tree T1""",
    )
    submitter = start_submitter(slurm, 1, "--job-dir", job_directory, "--", program, *arguments)
    submitter.assert_exit_code(0)
    received_arguments = (cluster.directory / "arguments").read_bytes().decode().split("\0")[:-1]
    assert received_arguments == ["node", "--default-problem", "--job-dir", str(job_directory), *arguments]
    assert list(job_directory.glob("slurm/*_0.log"))


@pytest.mark.parametrize("exit_code", [0, 2])
def test_program_that_exits_at_once_is_not_resubmitted_forever(cluster, slurm, exit_code):
    body = f"echo >> starts; echo 'libmissing.so not found' >&2; exit {exit_code}"
    submitter = start_submitter(slurm, 2, "--", write_program(cluster.directory / "program", body))
    submitter.assert_exit_code(1)
    assert "libmissing.so not found" in submitter.read_stderr()
    assert 3 <= len((cluster.directory / "starts").read_text()) <= 8
    assert slurm.list_jobs("PENDING,RUNNING") == []


def test_second_submitter_takes_over_and_applies_its_node_limit(cluster, slurm):
    problem = SMALL_TREE.get_timed_arguments(300, 6)
    command = ["--job-dir", cluster.job_directory, "--cpus-per-node", 1, "--", UTS]
    first_submitter = start_submitter(slurm, 9, *command, *problem)
    wait_for_busy_members(slurm, cluster.job_directory, 6)
    other_submitter = start_submitter(slurm, 9, *command, *T1.get_arguments())
    other_submitter.assert_exit_code(2)
    assert "another command" in other_submitter.read_stderr()

    second_submitter = start_submitter(slurm, 2, *command, *problem)
    first_submitter.assert_exit_code(75)
    wait_for_busy_members(slurm, cluster.job_directory, 2)
    assert slurm.list_jobs("PENDING") == []
    slurm.run_command(LIFELINE, "cancel", "--job-dir", cluster.job_directory)
    second_submitter.assert_exit_code(1)
    assert json.loads(second_submitter.read_stdout())["state"] == "cancelled"


def test_filters_in_the_environment_do_not_hide_the_jobs(cluster, slurm):
    slurm.start_rigid_job(RACKS["rack1"])
    variables = ["SQUEUE_PARTITION=absent", "SQUEUE_ACCOUNT=absent", "SCANCEL_PARTITION=absent"]
    command = [LIFELINE, "submit", "--max-nodes", 5, "--poll-interval-s", 0.2, "--cpus-per-node", 1]
    command += ["--", UTS, *SMALL_TREE.get_timed_arguments(3, 3)]
    submitter = slurm.start_process("/usr/bin/env", *variables, *command)
    submitter.assert_exit_code(0)
    assert len(slurm.list_jobs("all", "%A")) <= 1 + 5
    assert slurm.list_jobs("PENDING") == []


def test_submitter_inside_a_job_does_not_pass_on_its_allocation(cluster, slurm):
    variables = [
        "SLURM_JOB_ID=900",
        "SLURM_MEM_PER_CPU=100",
        "SLURM_MEM_PER_NODE=200",
        "SLURM_CPUS_PER_TASK=7",
    ]
    command = [LIFELINE, "submit", "--max-nodes", 2, "--poll-interval-s", 0.2, "--", UTS, *T1.get_arguments()]
    slurm.start_process("/usr/bin/env", *variables, *command).assert_exit_code(0)


def test_recorded_jobs_that_slurm_has_forgotten_are_replaced(cluster, slurm):
    (cluster.job_directory / "slurm").mkdir(parents=True, mode=0o700)
    (cluster.job_directory / "slurm/jobs").write_text("900_0 1\n")
    command = ["--job-dir", cluster.job_directory, "--", UTS, *T1.get_arguments()]
    start_submitter(slurm, 1, *command).assert_exit_code(0)


@pytest.mark.parametrize("uses_submitter", [True, False])
def test_cancelled_jobs_hand_over_their_work(cluster, slurm, uses_submitter):
    event_log = cluster.directory / "events.jsonl"
    arguments = [*SMALL_TREE.get_timed_arguments(300, 3), "--event-log", event_log, "--workers", 1]
    if uses_submitter:
        submitter = start_submitter(slurm, 3, "--job-dir", cluster.job_directory, "--", UTS, *arguments)
        wait_for_busy_members(slurm, cluster.job_directory, 3)
        submitter.send_signal(signal.SIGKILL)
    else:
        script = REPOSITORY_DIRECTORY / "deploy/slurm/node.sbatch"
        command = [UTS, "node", "--job-dir", cluster.job_directory, *arguments]
        slurm.run_command("sbatch", "--array=1-3", script, *command)
        wait_for_busy_members(slurm, cluster.job_directory, 3)
    slurm.run_command("scancel", *slurm.list_jobs("RUNNING", "%i")[:2])
    wait_for_busy_members(slurm, cluster.job_directory, 1)
    wait_until(lambda: sum(event["event"] == "left" for event in read_events(event_log)) == 2, "two leaves")


def test_rejected_submission_reports_the_cause(slurm):
    submitter = start_submitter(slurm, 4, "--partition", "absent", "--", UTS)
    submitter.assert_exit_code(1)
    assert "invalid partition" in submitter.read_stderr()


def test_batch_script_runs_a_search(cluster, slurm):
    command = [UTS, "node", "--job-dir", cluster.job_directory, "--workers", 1]
    command += SMALL_TREE.get_timed_arguments(3, 3)
    slurm.run_command("sbatch", "--array=1-3", REPOSITORY_DIRECTORY / "deploy/slurm/node.sbatch", *command)
    document = json.loads(slurm.run_command(LIFELINE, "wait", "--job-dir", cluster.job_directory))
    assert document["result"] == SMALL_TREE.get_result()
    wait_until(lambda: len(slurm.list_jobs("COMPLETED")) == 3, "three completed jobs")


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--max-nodes", 1], "expected -- APP PROBLEM"),
        (["--max-nodes", 0, "--", UTS], "--max-nodes"),
        (["--", UTS], "--max-nodes is required"),
        (["--max-nodes", 1, "--", "./absent"], "./absent is not an executable file"),
    ],
)
def test_bad_arguments_are_refused_before_slurm_is_called(cluster, arguments, expected_message):
    process = cluster.run_process("/usr/bin/env", "PATH=", LIFELINE, "submit", *arguments)
    process.assert_exit_code(2)
    assert expected_message in process.read_stderr()
