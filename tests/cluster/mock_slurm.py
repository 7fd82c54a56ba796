"""Mocks of sbatch, squeue and scancel that share a state file and start no job. They run this file."""

import contextlib
import fcntl
import json
import os
import signal
import sys
import time
from pathlib import Path

from processes import BIN_DIRECTORY, wait_until

PROGRAMS = ("sbatch", "scancel", "squeue")


@contextlib.contextmanager
def edit_state(path):
    with open(path, "r+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        state = json.load(file)
        yield state
        state["active_count"] = sum(job["state"] == "RUNNING" for job in state["jobs"])
        state["max_active_count"] = max(state["max_active_count"], state["active_count"])
        file.seek(0)
        json.dump(state, file)
        file.truncate()


def run_command(state, program, arguments):
    """Return the argument of sys.exit."""
    options = dict(
        argument.split("=", 1) for argument in arguments if argument.startswith("--") and "=" in argument
    )
    cluster_name = options.get("--clusters", "")
    known_jobs = [
        job for job in state["jobs"] if job["cluster"] == cluster_name and job["state"] != "FORGOTTEN"
    ]
    state["call_counts"][program] += 1
    fault = state.get(f"{program}_fault")
    if fault == "error":
        return "Unable to contact slurm controller"
    if program == "sbatch":
        array_id = state["call_counts"]["sbatch"]
        for index in range(int(options["--array"].split("-")[1]) + 1):
            state["jobs"].append({"id": f"{array_id}_{index}", "cluster": cluster_name, "state": "RUNNING"})
        state["sbatch_variables"] = [name for name in os.environ if name.startswith("SLURM")]
        state["sbatch_output"] = os.readlink("/proc/self/fd/1")
        state["sbatch_umask"] = os.umask(0o022)
        state["sbatch_command"] = arguments[-1]
        state["last_submission_poll_count"] = state["call_counts"]["squeue"]
        if fault == "timeout":
            return "Socket timed out on send/recv operation"
        print(f"{array_id};{cluster_name}".rstrip(";"))
    elif program == "squeue" and fault != "empty":
        print(f"CLUSTER: {cluster_name}" if cluster_name else "")
        for job in known_jobs:
            print(job["id"], job["state"], job.get("preempt_time", "N/A"))
    elif program == "scancel":
        ids = {argument for argument in arguments if not argument.startswith("--")}
        for job in known_jobs:
            if job["id"] in ids and job["state"] in ("RUNNING", "SUSPENDED"):
                job["state"] = "CANCELLED"
            elif job["state"] == options.get("--state") == "PENDING":
                job["state"] = "CANCELLED"
        return int(not ids <= {job["id"] for job in known_jobs})
    return 0


class MockSlurm:
    def __init__(self, cluster, max_node_count):
        self.cluster = cluster
        self.max_node_count = max_node_count
        self.submitters = []
        self.bin_directory = cluster.directory / "mock-bin"
        self.bin_directory.mkdir()
        self.state_path = cluster.directory / "mock-slurm.json"
        state = {
            "jobs": [],
            "active_count": 0,
            "max_active_count": 0,
            "call_counts": dict.fromkeys(PROGRAMS, 0),
        }
        self.state_path.write_text(json.dumps(state))
        for program in PROGRAMS:
            path = self.bin_directory / program
            path.write_text(
                f'#!/bin/sh\nexec {sys.executable} -S {Path(__file__)} {self.state_path} {program} "$@"\n'
            )
            path.chmod(0o755)

    def start_submitter(self, *options, variables=(), program=("/bin/true",)):
        command = [f"PATH={self.bin_directory}", *variables, BIN_DIRECTORY / "lifeline", "submit", *options]
        command += ["--max-nodes", self.max_node_count, "--poll-interval-s", 0.05, "--", *program]
        self.submitters.append(self.cluster.start_process("/usr/bin/env", *command))
        return self.submitters[-1]

    def stop_submitters(self):
        for submitter in self.submitters:
            submitter.send_signal(signal.SIGKILL)
            wait_until(lambda: not submitter.list_session_pids(), f"the end of {submitter} and its mocks")

    def read_state(self):
        with edit_state(self.state_path) as state:
            return state

    def update_state(self, **fields):
        with edit_state(self.state_path) as state:
            state.update(fields)

    def end_jobs(self, job_count, final_state, **fields):
        with edit_state(self.state_path) as state:
            for job in [job for job in state["jobs"] if job["state"] == "RUNNING"][:job_count]:
                job.update(state=final_state, **fields)

    def wait_for_calls(self, program, call_count):
        total_count = self.read_state()["call_counts"][program] + call_count
        wait_until(lambda: self.read_state()["call_counts"][program] >= total_count, f"calls of {program}")


if __name__ == "__main__":
    with edit_state(sys.argv[1]) as shared_state:
        exit_status = run_command(shared_state, sys.argv[2], sys.argv[3:])
    time.sleep(shared_state.get(f"{sys.argv[2]}_delay_s", 0))
    sys.exit(exit_status)
