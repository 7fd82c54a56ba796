"""`lifeline.submit` against a real Slurm."""

import json
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

import lifeline
from cluster import Cluster
from processes import BIN_DIRECTORY, wait_until
from slurm import RACKS, Slurm, skip_without_slurm
from support import get_throttle_path, list_job_processes

SCRIPT = f"""
import sys
sys.path.insert(0, {str(Path(__file__).parent)!r})
sys.path.insert(0, {str(Path(__file__).parents[1] / "cluster")!r})
import lifeline, support
job = lifeline.submit(support.Leaves(15), job_dir=sys.argv[1], max_nodes=6, cpus_per_node=1,
                      partition=sys.argv[2], poll_interval_s=0.2, leave_timeout_ms=9000)
print(job.wait().result)
"""


@pytest.fixture(name="slurm")
def start_slurm():
    skip_without_slurm()
    cluster = Cluster(
        Path(tempfile.mkdtemp(prefix="lifeline-test-", dir="/tmp"))
    )  # A socket's path is short.
    try:
        slurm = Slurm(cluster)
        slurm.wait_for_nodes()
        yield slurm
        slurm.stop_daemons()
    finally:
        cluster.kill_processes()
        shutil.rmtree(cluster.directory)


def test_result_is_exact_after_the_preemption_of_a_rack(slurm, tmp_path):
    def has_busy_nodes(node_count):
        assert caller.is_running(), caller.read_stderr()
        if not (tmp_path / "job/run-1/contacts.json").exists():
            return False
        status = slurm.run_command(
            BIN_DIRECTORY / "lifeline", "status", "--json", "--job-dir", tmp_path / "job"
        )
        return [node["task_count"] > 0 for node in json.loads(status)["nodes"]] == [True] * node_count

    get_throttle_path().touch()
    caller = slurm.start_process(sys.executable, "-c", SCRIPT, tmp_path / "job", "preemptible")
    wait_until(lambda: has_busy_nodes(6), "six busy nodes")
    slurm.start_rigid_job(next(iter(RACKS.values())))
    wait_until(lambda: has_busy_nodes(3), "the preemption")
    get_throttle_path().unlink()
    caller.assert_exit_code(0)
    assert caller.read_stdout() == f"{2**15}\n"
    wait_until(lambda: not list_job_processes(tmp_path), "the exit of the submitter, which needs Slurm")


def test_rejected_submission_raises_with_the_message_of_slurm(slurm, tmp_path):
    caller = slurm.start_process(sys.executable, "-c", SCRIPT, tmp_path / "job", "absent")
    caller.assert_exit_code(1)
    assert "JobError" in caller.read_stderr() and "invalid partition" in caller.read_stderr().lower()


def test_refused_search_keeps_the_program_of_a_queued_job_although_squeue_is_slow(slurm, tmp_path):
    script = """
import os, sys, lifeline
os.environ["PATH"] = sys.argv[3] + ":" + os.environ["PATH"]
methods = dict.fromkeys(["make_root", "make_children"], lambda *arguments: ())
methods["visit" if sys.argv[2] == "Enumeration" else "is_solution"] = lambda self, state: 7
Root = type("Root", (getattr(lifeline, sys.argv[2]),), methods)
lifeline.submit(Root(), job_dir=sys.argv[1], max_nodes=1, cpus_per_node=1, sbatch_option=["--hold"],
                poll_interval_s=0.2)
"""
    (slow_directory := tmp_path / "slow").mkdir()
    (slow_directory / "squeue").write_text(f'#!/bin/sh\nsleep 2\nexec {shutil.which("squeue")} "$@"\n')
    (slow_directory / "squeue").chmod(0o700)

    def submit_search(kind, path):
        return slurm.start_process(sys.executable, "-c", script, tmp_path / "job", kind, path)

    submit_search("Enumeration", tmp_path).assert_exit_code(0)
    wait_until(lambda: slurm.run_command("squeue", "-h").strip(), "the queued job")
    (caller := submit_search("Decision", slow_directory)).assert_exit_code(1)
    assert "with another command" in caller.read_stderr()
    slurm.run_command("scontrol", "release", slurm.run_command("squeue", "-h", "-o%i").strip())
    assert lifeline.Job(tmp_path / "job").wait(60).result == 7
    wait_until(lambda: not list_job_processes(tmp_path), "the exit of the submitter, which needs Slurm")


def test_queued_job_is_resubmitted_only_with_its_own_search_and_initial_solution(slurm, tmp_path):
    """A job that Slurm holds has no record yet, so its input files are all that defines it."""
    script = """
import sys, lifeline
class Root(lifeline.BranchAndBound):
    names = set("abcdef")
    make_root = make_children = lambda *arguments: ()
    get_value = get_bound = evaluate_witness = lambda self, state: len(self.names)
lifeline.submit(Root(), job_dir=sys.argv[1], max_nodes=1, cpus_per_node=1, sbatch_option=["--hold"],
                poll_interval_s=0.2, initial_solution=sys.argv[2])
"""

    def submit_search(source, witness, exit_code):
        caller = slurm.start_process(sys.executable, "-c", source, tmp_path / "job", witness)
        caller.assert_exit_code(exit_code)

    submit_search(script, "first", 0)
    wait_until(lambda: slurm.run_command("squeue", "-h").strip(), "the queued job")
    submit_search(script, "first", 0)
    submit_search(script, "second", 1)
    submit_search(script.replace("abcdef", "abc"), "first", 1)
    slurm.run_command("scontrol", "release", slurm.run_command("squeue", "-h", "-o%i").strip())
    result = lifeline.Job(tmp_path / "job").wait(60).result
    assert (result.optimum, result.witness) == (6, "first")
    wait_until(lambda: not list_job_processes(tmp_path), "the exit of the submitter, which needs Slurm")
