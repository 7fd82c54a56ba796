"""Open bugs that delay an update or a result, or take too much CPU time or memory."""

import os
import resource
import time

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from processes import poll_condition, wait_until
from test_lost_workers import get_control_path, list_blocked_pids, wait_for_release

MAX_ADD_LAG_S = 10
MAX_CPU_TIME_RATIO = 2


def measure_run(search, **options):
    """Return the result, and the CPU time of the job's processes in seconds."""
    start_time_s = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    result = lifeline.run(search, workers=1, compare_with_caller=False, **options).result
    return result, resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_time_s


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


class Subsets(lifeline.BranchAndBound):
    """Each subset of the items is a solution."""

    value_type = int
    item_count = 10

    def make_root(self):
        return 0

    def make_children(self, items):
        return [items | 1 << index for index in range(items.bit_length(), self.item_count)]

    def get_bound(self, items):
        return 0

    def get_value(self, items):
        return (items + 1) * 2654435761 % 2**32

    def get_witness(self, items):
        return f"{items:0400}"


class KeyedSubsets(Subsets):
    def get_key(self, items):
        return items


@mark_known_issue("a search with keys proposes its whole list for each new solution", is_deterministic=False)
def test_list_of_a_search_with_keys_takes_linear_time():
    subset_count = 2**Subsets.item_count
    _, reference_time_s = measure_run(KeyedSubsets(), best=2)
    result, time_s = measure_run(KeyedSubsets() if HAS_TRIGGER else Subsets(), best=subset_count)
    expected_values = sorted(map(Subsets().get_value, range(subset_count)))
    assert [solution.value for solution in result.solutions] == expected_values
    message = f"the long list takes {time_s:.1f} s of CPU time, and a short one {reference_time_s:.1f} s"
    assert_promise(time_s <= MAX_CPU_TIME_RATIO * reference_time_s, message, has_known_symptom=True)
