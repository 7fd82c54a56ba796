"""Open bugs that fail a job, or change the error that it reports."""

import contextlib
import os
import signal
import time
from pathlib import Path

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from processes import poll_condition, wait_until
from support import Calls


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
