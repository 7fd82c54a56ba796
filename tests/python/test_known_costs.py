"""Open bugs that delay an update or a result, or take too much CPU time or memory."""

import os
import time

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from processes import poll_condition, wait_until
from test_lost_workers import get_control_path, list_blocked_pids, wait_for_release

MAX_ADD_LAG_S = 10


class AddsBeforeLongTask(lifeline.Search):
    add_count = 2000
    accumulator = lifeline.Accumulator("count")

    def make_root(self):
        return 0

    def execute(self, index, context):
        if index < self.add_count:
            self.accumulator.add(context, 1)
        elif HAS_TRIGGER:
            wait_for_release()
        else:
            get_control_path(f"worker-{os.getpid()}").touch()
            time.sleep(0.1)
        if index < self.add_count or not get_control_path("release").exists():
            context.spawn(index + 1)
        else:
            context.add(1)


@mark_known_issue("the bag of a worker process cannot be inspected in a long task", is_deterministic=False)
def test_adds_before_a_long_task_of_a_worker_process_are_visible_within_10_s(tmp_path):
    search = AddsBeforeLongTask()
    job = lifeline.submit(search, job_dir=tmp_path / "job", workers=1, compare_with_caller=False)
    client = job.connect(is_monitor=True)
    wait_until(list_blocked_pids, "the long task")
    poll_condition(lambda: search.accumulator.read(client) == search.add_count, MAX_ADD_LAG_S)
    count = search.accumulator.read(client)
    get_control_path("release").touch()
    assert job.wait(120).result == 1
    assert_promise(count == search.add_count, f"the read has {count} adds", count < search.add_count)
