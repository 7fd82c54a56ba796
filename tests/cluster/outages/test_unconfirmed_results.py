"""R133: in a job with clients, a member with --seed reports only a result that the job directory has."""

import json
import signal
import time
from pathlib import Path

import pytest

from processes import BIN_DIRECTORY, wait_until
from saved_job import BESIDE_FILE_OPTIONS, PROGRAM, RESUME_WORKER_COUNT, Project


def get_seed_options(cluster, address):
    return ["--seed", address, "--token-file", cluster.job_directory / "token"]


def start_seed_member(cluster, address, *arguments, worker_count=1):
    options = [*get_seed_options(cluster, address), "--job-dir", f"private-{len(cluster.nodes)}"]
    member = cluster.start_node(*options, "--json", *arguments, worker_count=worker_count)
    member.wait_for_event("joined")
    return member


def replace_all_listed_members(cluster, node, *arguments):
    """Return the only member, which the contact file does not name."""
    for _ in range(2):
        successor = start_seed_member(cluster, node.get_address(), *arguments)
        wait_until(lambda: list(cluster.job_directory.glob("run-*/has-seed-members")), "the flag")
        cluster.remove_nodes([node])
        node = successor
    return node


def start_watcher(cluster, member):
    options = get_seed_options(cluster, member.get_address())
    watcher = cluster.start_process("lifeline", "status", "--watch", "--json", "--no-estimate", *options)
    wait_until(watcher.read_stdout, "the first status")
    return watcher


def finish_search(search):
    search.accelerate()
    search.release_final_task()


@pytest.mark.parametrize("is_client_in_earlier_run", [False, True])
def test_member_that_misses_a_later_run_reports_no_result(
    cluster, search, start_client, is_client_in_earlier_run
):
    (node,) = search.start_job(1)
    start_client().run_operation("create", "x", value=1)
    if is_client_in_earlier_run:
        node.send_signal(signal.SIGINT)
        node.assert_exit_code(75)
        (node,) = cluster.start_busy_nodes(1)
    member = replace_all_listed_members(cluster, node, "--join-timeout-s", 10)
    watcher = start_watcher(cluster, member)
    cluster.start_node().wait_for_event("founded")
    assert start_client().run_operation("fetch_add", "x", value=1) == 1
    finish_search(search)
    assert cluster.wait_for_result()["result"] == search.get_result()
    member.assert_exit_code(75)
    assert member.read_stdout() == "" and '"finished"' not in watcher.read_stdout()
    assert not list(cluster.directory.glob("private-*/result*.json"))
    (path,) = cluster.directory.glob("private-*/unconfirmed-result-*.json")
    assert path.name in member.read_stderr()
    assert json.loads(path.read_text())["result"] == search.get_result()
    cluster.kill_processes()


def test_member_with_an_unconfirmed_result_joins_a_new_run(cluster, search, start_client, reserved_address):
    (writer,) = search.start_job(1, "--listen", reserved_address)
    start_client().run_operation("create", "x", value=1)
    member = start_seed_member(cluster, reserved_address)
    cluster.remove_nodes([writer])
    finish_search(search)
    member.wait_for_event("result_unconfirmed")
    cluster.start_node("--listen", reserved_address, worker_count=0)
    wait_until(lambda: len(member.read_events("joined")) == 2, "the join of the next run")
    cluster.kill_processes()


def test_member_reports_no_result_that_a_later_run_has_revoked(cluster, search, start_client):
    preload_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-result-sync.so'}"]
    cluster.command_prefix = [*preload_prefix, "RESULT_SYNC_DELAY_MS=3000"]
    (writer,) = search.start_job(1, "--recovery-timeout-s", 3)
    cluster.command_prefix = preload_prefix
    start_client().run_operation("create", "x", value=1)
    member = start_seed_member(cluster, writer.get_address())
    finish_search(search)
    wait_until(lambda: list(cluster.job_directory.glob("pending-*result.json*")), "the start of the write")
    cluster.signal_nodes([writer], signal.SIGSTOP)
    member.wait_for_event("result_unconfirmed")
    assert member.read_stdout() == ""
    cluster.kill_processes()


def test_all_members_report_a_confirmed_result(cluster, search, start_client):
    """Most of them are no neighbors of the writer."""
    (writer,) = search.start_job(1)
    start_client().run_operation("create", "x", value=1)
    members = [start_seed_member(cluster, writer.get_address()) for _ in range(12)]
    watcher = start_watcher(cluster, members[-1])
    cluster.wait_for_stable_members([writer, *members])
    finish_search(search)
    for member in members:
        member.assert_exit_code(0)
        assert json.loads(member.read_stdout())["result"] == search.get_result()
    watcher.assert_exit_code(0)
    assert json.loads(watcher.read_stdout().splitlines()[-1])["state"] == "finished"


@pytest.mark.parametrize("does_writer_return", [False, True])
def test_solutions_are_published_only_with_the_directory(cluster, start_client, does_writer_return):
    project = Project(cluster, cluster.directory / "project")
    project.solution_path.parent.mkdir(parents=True)
    cluster.program, cluster.job_directory = PROGRAM, project.job_directory
    options = [*BESIDE_FILE_OPTIONS, "--recovery-timeout-s", 600 if does_writer_return else 3]
    writer = cluster.start_node(*project.get_arguments(), *options, worker_count=0)
    writer.wait_for_event("joined")
    start_client().run_operation("create", "x", value=1)
    member = start_seed_member(cluster, writer.get_address(), "--join-timeout-s", 10, worker_count=0)
    cluster.remove_nodes([writer])
    start_seed_member(cluster, member.get_address(), worker_count=RESUME_WORKER_COUNT)
    if does_writer_return:
        wait_until(lambda: project.measure_output_size() > 990_000, "nearly all solutions")
        time.sleep(2)
        assert not project.solution_path.exists()
        process = cluster.start_node("--json", worker_count=0)
        assert project.assert_exact_answer(process)["statistics"]["run_count"] == 1
        return
    member.assert_exit_code(75)
    assert "no member has the job directory" in member.wait_for_event("run_ended")["detail"]
    cluster.kill_processes()
    assert not project.solution_path.exists()
    project.assert_resumed()


class LabelJob:
    """The only solution is the value of the register `label` at the time when the gate opens."""

    def __init__(self, cluster):
        cluster.program = "label-search"
        self.cluster = cluster
        self.gate_path = cluster.directory / "gate"
        self.solution_path = cluster.directory / "labels.jsonl"
        library_path = BIN_DIRECTORY / "libfile-faults.so"
        cluster.command_prefix = ["env", f"LD_PRELOAD={library_path}"]
        cluster.command_prefix.append(f"FILE_FAULT_DIRECTORY={cluster.directory}")
        options = ["--solutions", self.solution_path, "--recovery-timeout-s", 3]
        (self.founder,) = cluster.start_busy_nodes(1, self.gate_path, *options, worker_count=1)

    def stop_at_publication(self, coordinator):
        (self.cluster.directory / f"stop-{self.solution_path.name}").touch()
        self.gate_path.touch()
        status_path = Path(f"/proc/{coordinator.pid}/status")
        wait_until(lambda: "(stopped)" in status_path.read_text(), "the stop before the rename")
        self.gate_path.unlink()

    def finish_later_run(self, start_client, label):
        node = self.cluster.start_node("--recovery-timeout-s", 3)
        node.wait_for_event("first_task")
        start_client().run_operation("write", "label", value=label)
        self.gate_path.touch()
        node.assert_exit_code(0)
        self.assert_label(label)

    def assert_label(self, label):
        assert self.cluster.read_result()["result"] == label
        assert self.solution_path.read_text() == f"{label}\n"


@pytest.mark.parametrize("has_seed_member", [False, True])
def test_paused_publication_keeps_the_solutions_of_a_later_run(cluster, start_client, has_seed_member):
    """With such a member, the later run copies the partial file instead of taking it over."""
    job = LabelJob(cluster)
    start_client().run_operation("write", "label", value=2)
    members = [start_seed_member(cluster, job.founder.get_address())] if has_seed_member else []
    if members:
        wait_until((cluster.job_directory / "run-1/has-seed-members").exists, "the flag")
        cluster.wait_for_stable_members([job.founder, *members])
    job.stop_at_publication(job.founder)
    cluster.kill_nodes(members)
    job.finish_later_run(start_client, 3)
    job.founder.send_signal(signal.SIGCONT)
    job.founder.assert_exit_code(0)
    job.assert_label(3)
    assert not list(cluster.directory.glob(".pending-solutions-*"))


@pytest.mark.parametrize("label", [1, 2])
def test_replaced_run_without_clients_keeps_the_solutions_of_a_later_run(cluster, start_client, label):
    """Its own label is 1."""
    job = LabelJob(cluster)
    member = replace_all_listed_members(cluster, job.founder)
    job.stop_at_publication(member)
    job.finish_later_run(start_client, label)
    member.send_signal(signal.SIGCONT)
    member.assert_exit_code(0 if label == 1 else 1)
    assert label == 1 or "a later run" in member.read_stderr() + member.read_stdout()
    job.assert_label(label)
