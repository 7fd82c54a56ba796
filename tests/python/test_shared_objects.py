"""Shared objects in tasks, set-up code and clients."""

import multiprocessing

import numpy
import pytest

import lifeline
from support import (
    Calls,
    Leaves,
    get_throttle_path,
    run_script,
    run_with_faults,
    throttle_task,
    wait_for_busy_members,
)


class SharedState(lifeline.Search):
    visits = lifeline.Accumulator("visits")
    least = lifeline.MinimumRecord("least")
    greatest = lifeline.MaximumRecord("greatest")
    limit = lifeline.Register("limit")
    squares = lifeline.Table("squares")
    owners = lifeline.Table("owners")

    def set_up(self, context):
        self.limit.create(context, 5)
        assert self.limit.fetch_add(context, 2) == 5 and self.limit.compare_exchange(context, 7, 0) == 7
        return lifeline.Constant(context, numpy.arange(10_000))

    def make_root(self):
        return 0

    def execute(self, index, context):
        throttle_task()
        value = context.get_round().get_value(context)[index]
        self.visits.add(context, {"count": 1, "parities": numpy.array([value % 2 == 0, value % 2 == 1])})
        if (value - 5000) ** 2 < self.least.get_cached_bound(context):
            self.least.propose(context, (value - 5000) ** 2, ("index", index))
        if index % 100 == 0:
            self.greatest.update(context, value, [index])
            self.limit.update_max(context, value)
            assert (
                self.squares.get_or_insert(context, (index % 300,), numpy.array([index % 300]) ** 2)
                == (index % 300) ** 2
            )
            context.add(int(self.owners.claim(context, index // 1000, owner=("task", index))))
        for child in (2 * index + 1, 2 * index + 2):
            if child < 10_000:
                context.spawn(child)

    def report(self, result, context):
        squares = self.squares.find_all(context, [(200.0,), (1,)])
        self.squares.destroy(context)
        return [
            result,
            self.visits.read(context)["count"],
            self.visits.read(context)["parities"].tolist(),
            self.least.read(context),
            self.greatest.read(context),
            self.limit.read(context),
            squares[0].tolist(),
            squares[1],
            self.squares.find(context, (200,)),
            self.owners.find(context, 0)[0],
        ]


def test_objects_are_exact_under_faults(tmp_path):
    assert run_with_faults(SharedState(), tmp_path / "job").result == [
        10,
        10_000,
        [5000, 5000],
        (0, ("index", 5000)),
        (9900, [9900]),
        9900,
        [40_000],
        None,
        None,
        "task",
    ]


@pytest.mark.parametrize("cache_type", [lifeline.Cache, lifeline.MemoCache])
def test_cache_keeps_the_entries_of_a_worker(cache_type):
    def use_cache(_, context):
        cache = cache_type("cache")
        cache.insert(context, (1, "a"), [2])
        updates = [cache.update_min(context, "depth", depth) for depth in (3, 3, 2)]
        context.add(
            lifeline.Minimum(
                [
                    cache.find(context, (1.0, "a")),
                    cache.find(context, 2),
                    updates,
                    cache.find(context, "depth"),
                ]
            )
        )

    assert lifeline.run(Calls(use_cache)).result == [[2], None, [True, False, True], 2]


@pytest.mark.parametrize(
    ("operation", "error_type", "message"),
    [
        (lambda context: lifeline.Register("x").fetch_add(context, 1), TypeError, "may run twice"),
        (lambda context: lifeline.Constant(context, 1), TypeError, "only set-up code"),
        (lambda context: lifeline.Register("x").read(context), lifeline.ObjectError, "not_found"),
    ],
)
def test_invalid_operation_of_a_task_raises(operation, error_type, message):
    with pytest.raises(error_type, match=message):
        lifeline.run(Calls(lambda _, context: operation(context)))


def test_forked_children_update_through_the_inherited_client(tmp_path):
    get_throttle_path().touch()
    job = lifeline.submit(Leaves(14), job_dir=tmp_path / "job", workers=1)
    client, register = job.connect(), lifeline.Register("x")
    register.create(client, 0)

    def increment_register():
        for _ in range(10):
            register.fetch_add(client, 1)

    children = [multiprocessing.get_context("fork").Process(target=increment_register) for _ in range(4)]
    for child in children:
        child.start()
    increment_register()
    for child in children:
        child.join(60)
        child.kill()
    assert [child.exitcode for child in children] == [0] * 4 and register.read(client) == 50
    get_throttle_path().unlink()
    job.wait(60)


def test_client_shares_objects_with_the_job(tmp_path):
    class Steered(Leaves):
        def report(self, result, context):
            return lifeline.Register("x").read(context), lifeline.Accumulator("notes").read(context)

    get_throttle_path().touch()
    job = lifeline.submit(Steered(14), job_dir=tmp_path / "job", workers=1)
    client, register = job.connect(), lifeline.Register("x")
    register.create(client, 1)
    assert register.fetch_add(client, 4) == 1 and register.update_min(client, 3) == 5
    lifeline.Accumulator("notes").add(client, {"first"})
    with pytest.raises(lifeline.ObjectError) as error:
        lifeline.Register("missing").read(client)
    assert error.value.name == "not_found"
    get_throttle_path().unlink()
    assert job.wait(60).result == (3, {"first"})


INTERRUPTED_CLIENT = """
import json, os, signal, sys, threading, time, lifeline

node_pid, timeout_s = int(sys.argv[2]), 100
client, register = lifeline.Job(sys.argv[1]).connect(timeout_s=timeout_s), lifeline.Register("count")
register.create(client, 5)
signal.signal(signal.SIGINT, signal.default_int_handler)
os.kill(node_pid, signal.SIGSTOP)
start_time = time.monotonic()
try:
    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
    while True:  # The node may answer before all its threads have stopped.
        register.read(client)
except KeyboardInterrupt:
    has_timed_out = time.monotonic() - start_time >= timeout_s
finally:
    os.kill(node_pid, signal.SIGCONT)
print(json.dumps([has_timed_out, register.read(client)]))
"""


def test_ctrl_c_ends_the_wait_of_a_client(tmp_path):
    get_throttle_path().touch()
    job = lifeline.submit(Leaves(14), job_dir=tmp_path / "job", workers=1, compare_with_caller=False)
    (member,) = wait_for_busy_members(job, 1)
    outcome = run_script(tmp_path / "script.py", INTERRUPTED_CLIENT, job.directory, member.pid)
    get_throttle_path().unlink()
    assert job.wait(120).result == 2**14
    assert outcome == [False, 5]
