"""Open bugs that fail a job, or change the error that it reports."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from processes import poll_condition, wait_until
from support import Calls, start_script, wait_for_busy_members


def get_control_path(name):
    return Path(os.environ["TMPDIR"], name)


def list_blocked_pids():
    return [int(path.name.removeprefix("worker-")) for path in get_control_path("").glob("worker-*")]


def wait_for_release():
    get_control_path(f"worker-{os.getpid()}").touch()
    while not get_control_path("release").exists():
        time.sleep(0.05)


def wait_for_outcome(job):
    """Return the result, or the exception with which the job has failed."""
    try:
        return job.wait(120).result
    except (lifeline.JobError, ValueError) as error:
        return error


class Samples(lifeline.Search):
    def __init__(self, samples):
        self.samples = samples

    def make_root(self):
        return None

    def execute(self, task, context):
        if task is None:
            for sample in self.samples:
                context.spawn(sample)
        else:
            wait_for_release()
            context.add(1)


@mark_known_issue("the crash counter of a chunk is keyed by the hash of its bytes", is_deterministic=False)
def test_one_kill_of_each_worker_does_not_fail_equal_tasks(tmp_path):
    worker_count, task_count = 12, 24
    samples = [0] * task_count if HAS_TRIGGER else list(range(task_count))
    job = lifeline.submit(
        Samples(samples), job_dir=tmp_path / "job", workers=worker_count, compare_with_caller=False
    )
    wait_until(list_blocked_pids, "a running task")
    poll_condition(lambda: len(list_blocked_pids()) == worker_count, 5)
    for pid in list_blocked_pids():
        with contextlib.suppress(ProcessLookupError):  # The earlier kills may have failed the job.
            os.kill(pid, signal.SIGKILL)
    poll_condition((job.directory / "result.json").exists, 2)
    get_control_path("release").touch()
    outcome = wait_for_outcome(job)
    assert_promise(outcome == task_count, repr(outcome), "task_crashed" in str(outcome))


def raise_after_release(should_raise, context):
    if should_raise:
        wait_for_release()
        raise ValueError("the matrix is singular")
    context.add(1)


@mark_known_issue("a worker process takes its own SIGTERM for the leave of its node", is_deterministic=False)
def test_exception_in_a_terminated_worker_fails_only_its_instance(tmp_path):
    searches = [Calls(raise_after_release, [should_raise]) for should_raise in (False, True, False)]
    job = lifeline.submit(searches, job_dir=tmp_path / "job", workers=1, compare_with_caller=False)
    (pid,) = wait_until(list_blocked_pids, "the failing task")
    os.kill(pid, signal.SIGTERM if HAS_TRIGGER else signal.SIGKILL)
    get_control_path("release").touch()
    outcome = wait_for_outcome(job)
    assert_promise(not isinstance(outcome, Exception), repr(outcome), "is singular" in str(outcome))
    assert [instance.state for instance in outcome.instances] == ["finished", "failed", "finished"]


MODEL = """
import os, pathlib, time
import lifeline

class Leaves(lifeline.Search):
    def make_root(self):
        return 0

    def execute(self, depth, context):
        directory = pathlib.Path(os.environ["TMPDIR"])
        if not (directory / "release").exists():
            (directory / f"template-{os.getppid()}").touch()
            time.sleep(0.05)
        context.add(int(depth == 12))
        for _ in range(2 if depth < 12 else 0):
            context.spawn(depth + 1)
"""
SUBMISSION = """
import sys, lifeline, model
lifeline.submit(model.Leaves(), job_dir=sys.argv[1], nodes=3, workers=1, compare_with_caller=False)
"""


@mark_known_issue("the error of a restarted template process counts as a task's", is_deterministic=False)
def test_node_that_cannot_reload_the_search_does_not_fail_the_job(tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    script = start_script(tmp_path / "script.py", SUBMISSION, tmp_path / "job")
    diagnostics = script.communicate(timeout=120)[1]
    assert script.returncode == 0, diagnostics
    job = lifeline.Job(tmp_path / "job")
    wait_for_busy_members(job, 3)
    template_pid = int(next(tmp_path.glob("template-*")).name.removeprefix("template-"))
    node_pid = int(Path(f"/proc/{template_pid}/stat").read_text().rpartition(")")[2].split()[1])
    (tmp_path / "model.py").write_text(MODEL + "# A comment.\n")
    os.kill(template_pid if HAS_TRIGGER else node_pid, signal.SIGKILL)
    poll_condition((job.directory / "result.json").exists, 3)
    get_control_path("release").touch()
    try:
        outcome = job.wait(120).result
    except (lifeline.JobError, lifeline.InputError) as error:
        outcome = repr(error)
    assert_promise(outcome == 4096, outcome, "cannot load the search" in str(outcome))


PRINTING_SCRIPT = """
import lifeline

class Printer(lifeline.Search):
    def make_root(self):
        return 0

    def execute(self, task, context):
        print("a = 4.16", chr(0xC5), flush=True)
        context.add(1)

print(lifeline.run(Printer(), workers=1, compare_with_caller=False).result)
"""


@mark_known_issue("`run` decodes the output of the nodes as UTF-8 in every locale", is_deterministic=True)
def test_task_may_print_a_letter_of_the_callers_encoding(tmp_path):
    encoding = "latin-1" if HAS_TRIGGER else "utf-8"
    (tmp_path / "script.py").write_text(PRINTING_SCRIPT)
    process = subprocess.run(
        [sys.executable, tmp_path / "script.py"],
        env=os.environ | {"PYTHONIOENCODING": encoding},
        capture_output=True,
        encoding=encoding,
        timeout=120,
    )
    assert_promise(process.returncode == 0, process.stderr, "UnicodeEncodeError" in process.stderr)
    assert process.stdout.splitlines() == ["a = 4.16 \xc5", "1"]


class SiteError(Exception):
    def __init__(self, site):
        super().__init__(f"site {site} is occupied" if HAS_TRIGGER else site)


class OverlapError(Exception):
    def __init__(self, *sites):
        super().__init__("sites {} and {} overlap".format(*sites) if HAS_TRIGGER else sites[0])


def raise_error(call, context):
    error_type, arguments = call
    raise error_type(*arguments)


@mark_known_issue("unpickling calls the class of an exception with its `args`", is_deterministic=True)
@pytest.mark.parametrize(
    "error_type, arguments, known_type, known_text",
    [
        (SiteError, [4], SiteError, "site site 4 is occupied is occupied"),
        (OverlapError, [1, 2], lifeline.TaskError, "sites 1 and 2 overlap"),
    ],
)
def test_exception_with_its_own_parameters_reaches_the_caller(error_type, arguments, known_type, known_text):
    with pytest.raises(Exception) as raised:
        lifeline.run(Calls(raise_error, [(error_type, arguments)]), workers=1, compare_with_caller=False)
    assert_promise(
        (raised.type, str(raised.value)) == (error_type, str(error_type(*arguments))),
        repr(raised.value),
        raised.type is known_type and known_text in str(raised.value),
    )
