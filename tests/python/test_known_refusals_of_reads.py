"""Open bugs that fail a correct search which reads an object."""

import os
import signal

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from processes import wait_until
from test_lost_workers import get_control_path, list_blocked_pids, wait_for_release


class AnswerInRecord(lifeline.Search):
    best = lifeline.MinimumRecord("best")

    def make_root(self):
        return 5

    def execute(self, value, context):
        if self.best.read(context) is None:
            self.best.update(context, value, "witness")
            wait_for_release()

    def report(self, result, context):
        return self.best.read(context)[1]


@mark_known_issue("every read of a Python task is guarded", is_deterministic=True)
def test_report_may_take_the_answer_from_a_record_that_tasks_read(tmp_path):
    job = lifeline.submit(AnswerInRecord(), job_dir=tmp_path / "job", workers=1, compare_with_caller=False)
    (pid,) = wait_until(list_blocked_pids, "the task")
    if HAS_TRIGGER:
        os.kill(pid, signal.SIGKILL)
    get_control_path("release").touch()
    try:
        assert job.wait(120).result == "witness"
    except lifeline.JobError as error:
        assert_promise(False, str(error), "rolled_back_update_read" in str(error))
