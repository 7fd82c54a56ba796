"""A signal to a worker process, or a limit of its resources, fails neither the job nor an instance."""

import collections
import os
import resource
import signal
import time
from pathlib import Path

import pytest

import lifeline
from processes import poll_condition, wait_until
from support import Calls

MEMORY_LIMIT_MIB = 200
SOLVER_SIZE_MIB = 70


def get_control_path(name):
    return Path(os.environ["TMPDIR"], name)


def list_blocked_pids():
    return [int(path.name.removeprefix("worker-")) for path in get_control_path("").glob("worker-*")]


def wait_for_release():
    get_control_path(f"worker-{os.getpid()}").touch()
    while not get_control_path("release").exists():
        time.sleep(0.05)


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


def test_one_kill_of_each_worker_does_not_fail_equal_tasks(tmp_path):
    worker_count, task_count = 12, 24
    samples = [0] * task_count
    job = lifeline.submit(
        Samples(samples), job_dir=tmp_path / "job", workers=worker_count, compare_with_caller=False
    )
    wait_until(list_blocked_pids, "a running task")
    # The tasks behind a blocked one do not reach an idle worker.
    poll_condition(lambda: len(list_blocked_pids()) == worker_count, 5)
    pids = list_blocked_pids()
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: len(list_blocked_pids()) >= 2 * len(pids), "the replacements")
    get_control_path("release").touch()
    assert job.wait(120).result == task_count


def raise_after_release(should_raise, context):
    if should_raise:
        wait_for_release()
        raise ValueError("the matrix is singular")
    context.add(1)


def test_exception_in_a_terminated_worker_fails_only_its_instance(tmp_path):
    searches = [Calls(raise_after_release, [should_raise]) for should_raise in (False, True, False)]
    job = lifeline.submit(searches, job_dir=tmp_path / "job", workers=1, compare_with_caller=False)
    (pid,) = wait_until(list_blocked_pids, "the failing task")
    os.kill(pid, signal.SIGTERM)
    get_control_path("release").touch()
    instances = job.wait(120).result.instances
    assert [instance.state for instance in instances] == ["finished", "failed", "finished"]


def raise_after_own_signal(_, context):
    if not get_control_path("signalled").exists():
        get_control_path("signalled").touch()
        wait_for_release()
        raise InterruptedError
    context.add(1)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_task_that_a_signal_to_its_worker_interrupts_runs_again(tmp_path, signal_number):
    search = Calls(raise_after_own_signal, [0])
    job = lifeline.submit(search, job_dir=tmp_path / "job", workers=1, compare_with_caller=False)
    (pid,) = wait_until(list_blocked_pids, "the task")
    os.kill(pid, signal_number)
    get_control_path("release").touch()
    assert job.wait(120).result == 1


class Lookups(lifeline.Search):
    """Each call of `make_worker` leaves a file, whose name has the pid of the node's template process."""

    table = lifeline.Table("values")

    def make_worker(self):
        get_control_path(f"solver-{os.getppid()}-{os.getpid()}").touch()
        process_count = len(list(get_control_path("").glob(f"solver-{os.getppid()}-*")))
        # Further processes would only burden the machine, since the limit is exceeded by then.
        return b"x" * (SOLVER_SIZE_MIB << 20) if process_count <= 3 else b""

    def make_root(self):
        return 1

    def execute(self, task, worker, context):
        context.add(self.table.get_or_insert(context, task, 1))
        if task < 512:
            context.spawn(2 * task)
            context.spawn(2 * task + 1)


@pytest.fixture(name="memory_limit")
def limit_resident_memory():
    """Nodes inherit and respect RLIMIT_RSS, which the kernel does not enforce."""
    limits = resource.getrlimit(resource.RLIMIT_RSS)
    resource.setrlimit(resource.RLIMIT_RSS, (MEMORY_LIMIT_MIB << 20, limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_RSS, limits)


@pytest.mark.usefixtures("memory_limit")
def test_spare_worker_processes_stay_within_the_memory_limit(tmp_path):
    """A second solver would take a third of the limit."""
    assert lifeline.run(Lookups(), nodes=3, workers=1, compare_with_caller=False).result == 1023
    process_counts = collections.Counter(path.name.split("-")[1] for path in tmp_path.glob("solver-*"))
    assert max(process_counts.values()) == 1


class LookupsWithKills(lifeline.Search):
    """Each process that starts beside another one of its node kills itself, up to a limit."""

    table = lifeline.Table("values")

    def make_root(self):
        return 1

    def execute(self, task, context):
        get_control_path(f"worker-{os.getppid()}-{os.getpid()}").touch()
        if task % 8 == 0 and 1 < len(list(get_control_path("").glob(f"worker-{os.getppid()}-*"))) < 7:
            os.kill(os.getpid(), signal.SIGKILL)
        context.add(self.table.get_or_insert(context, task, 1))
        if task < 512:
            context.spawn(2 * task)
            context.spawn(2 * task + 1)


def test_thread_that_ends_with_its_spare_process_loses_no_task():
    assert lifeline.run(LookupsWithKills(), nodes=3, workers=1, compare_with_caller=False).result == 1023


class ObeysLeave(lifeline.Search):
    """One task updates a record and waits for the kill of its worker. The other must see no leave."""

    best = lifeline.MinimumRecord("best")

    def make_root(self):
        return "root"

    def execute(self, task, context):
        if task == "root":
            context.spawn("update")
            context.spawn("poll")
            return
        if task == "update":
            self.best.propose(context, 1, None)
            wait_for_release()
        while not get_control_path("release").exists():
            get_control_path("polling").touch()
            if context.is_leaving():
                raise RuntimeError("the solver was interrupted")
            if context.should_split():  # The other task may wait behind this one.
                return context.spawn(task)
        context.add(1)


def test_kill_of_a_worker_is_no_leave_for_the_others(tmp_path):
    job = lifeline.submit(ObeysLeave(), job_dir=tmp_path / "job", workers=2, compare_with_caller=False)
    (pid,) = wait_until(list_blocked_pids, "the updating task")
    wait_until(get_control_path("polling").exists, "the polling task")
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: len(list_blocked_pids()) > 1 or (job.directory / "result.json").exists(), "a rollback")
    get_control_path("release").touch()
    assert job.wait(120).result == 2
