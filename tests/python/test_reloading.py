"""A node that cannot load the search again exits, and the other nodes finish the job."""

import os
import signal
from pathlib import Path

import lifeline
import pytest
from processes import wait_until
from support import find_worker_pid, list_job_processes, start_script, wait_for_busy_members

MODEL = """
import os, pathlib, time
import lifeline

class Leaves(lifeline.Search):
    def make_root(self):
        return 0

    def execute(self, depth, context):
        directory = pathlib.Path(os.environ["TMPDIR"])
        if not (directory / "release").exists():
            time.sleep(0.05)
        context.add(int(depth == 12))
        for _ in range(2 if depth < 12 else 0):
            context.spawn(depth + 1)
"""
SUBMISSION = """
import sys, lifeline, model
options = dict(nodes=3, workers=1, compare_with_caller=False, process_state=sys.argv[2:])
lifeline.submit(model.Leaves(), job_dir=sys.argv[1], **options)
"""


def submit_model(tmp_path, *process_state):
    (tmp_path / "model.py").write_text(MODEL + "memo = {}\n")
    script = start_script(tmp_path / "script.py", SUBMISSION, tmp_path / "job", *process_state)
    diagnostics = script.communicate(timeout=120)[1]
    assert script.returncode == 0, diagnostics
    return lifeline.Job(tmp_path / "job")


@pytest.mark.parametrize("process_state", [[], ["model.memo"]], ids=["forked", "not_forked"])
def test_node_that_cannot_reload_the_search_does_not_fail_the_job(tmp_path, process_state):
    job = submit_model(tmp_path, *process_state)
    node_pid = wait_for_busy_members(job, 3)[0].pid
    worker_pid = find_worker_pid(node_pid)
    template_pid = int(Path(f"/proc/{worker_pid}/stat").read_text().rpartition(")")[2].split()[1])
    (tmp_path / "model.py").write_text(MODEL + "# A comment.\n")
    os.kill(template_pid, signal.SIGKILL)
    wait_until(lambda: node_pid not in list_job_processes(tmp_path), "the exit of the node")
    (tmp_path / "release").touch()
    assert job.wait(120).result == 4096


def test_module_may_change_during_a_job_whose_workers_are_not_forked(tmp_path):
    job = submit_model(tmp_path, "model.memo")
    worker_pid = find_worker_pid(wait_for_busy_members(job, 3)[0].pid)
    (tmp_path / "model.py").write_text(MODEL + "# A comment.\n")
    os.kill(worker_pid, signal.SIGKILL)
    (tmp_path / "release").touch()
    assert job.wait(120).result == 4096
