"""No entry of a Cache outlives its round or the rollback of its task, and none of a Table its `destroy`."""

import json
import signal

import pytest

from outages.known_issues.known_issue import assert_promise, mark_known_issue
from processes import poll_condition, wait_until

PROGRAM = "lifeline-cache-search"
ROUND_COUNT = 3


def make_result(task_count, round_count=ROUND_COUNT):
    return {"task_count": task_count * round_count, "stale_entry_count": 0}


@pytest.mark.sanitizer
def test_fenced_node_sees_no_entry_of_its_abandoned_task(cluster):
    cluster.program = PROGRAM
    arguments = ["--control", cluster.directory, "--lease-ms", 1000]
    working_node = cluster.start_node(*arguments)
    other_nodes = cluster.start_nodes(2, *arguments, worker_count=0)
    cluster.wait_for_stable_members([working_node, *other_nodes])
    wait_until((cluster.directory / "first").exists, "the first execution of the root")
    cluster.signal_nodes([working_node], signal.SIGSTOP)
    cluster.wait_for_members(other_nodes)
    cluster.signal_nodes([working_node], signal.SIGCONT)
    cluster.assert_finished(make_result(1000))
    assert (cluster.directory / "inserted").exists()


@mark_known_issue("a rolled-back task keeps its worker until it returns", is_deterministic=True)
def test_only_worker_of_a_rejoined_node_runs_tasks_beside_its_abandoned_one(cluster):
    cluster.program = PROGRAM
    arguments = ["--control", cluster.directory, "--lease-ms", 1000]
    working_node = cluster.start_node(*arguments, worker_count=1)
    other_nodes = cluster.start_nodes(2, *arguments, worker_count=0)
    cluster.wait_for_stable_members([working_node, *other_nodes])
    wait_until((cluster.directory / "first").exists, "the first execution of the root")
    cluster.signal_nodes([working_node], signal.SIGSTOP)
    cluster.wait_for_members(other_nodes)
    cluster.signal_nodes([working_node], signal.SIGCONT)
    cluster.wait_for_members(cluster.nodes)
    is_repeated = poll_condition((cluster.directory / "repeated").exists, 2)
    is_waiting = all(node.is_running() for node in cluster.nodes) and not cluster.has_ended()
    cluster.kill_processes()
    assert_promise(is_repeated, "the root is not repeated within 2 s", is_waiting)


@pytest.mark.parametrize(
    "resource, limit_mib, worker_count", [("data", 192, 1), ("data", 512, 32), ("as", 1024, 8)]
)
def test_caches_fit_into_the_data_limit(cluster, resource, limit_mib, worker_count):
    cluster.program = PROGRAM
    cluster.command_prefix = ["prlimit", f"--{resource}={limit_mib << 20}", f"--stack={8 << 20}", "--core=0"]
    cluster.start_node("--task-count", 4_000_000, "--round-count", 1, worker_count=worker_count)
    cluster.assert_finished(make_result(4_000_000, round_count=1))


@pytest.mark.sanitizer
def test_count_is_exact_through_a_crash_and_a_leave(cluster):
    cluster.program = PROGRAM
    nodes = cluster.start_nodes(5, "--task-count", 4000, "--sleep-us", 2000)
    cluster.wait_for_stable_members(nodes)
    cluster.wait_for_tasks(nodes)
    cluster.kill_nodes(nodes[:1])
    cluster.remove_nodes(nodes[1:2])
    cluster.assert_finished(make_result(4000))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_repeated_task_sees_no_earlier_entry_of_its_new_node(cluster, signal_number):
    cluster.program = PROGRAM
    arguments = ["--siblings", "--control", cluster.directory, "--round-count", 1]
    cluster.wait_for_stable_members(cluster.start_nodes(3, *arguments, worker_count=0))
    cluster.start_nodes(2, "--leave-timeout-ms", 4000, worker_count=1)
    (path,) = wait_until(lambda: list(cluster.directory.glob("pid-*")), "the blocked task")
    cluster.wait_for_status(lambda status: status["task_count"] == 2, "the commit of its sibling")
    cluster.wait_for_stable_members(cluster.nodes)
    cluster.signal_nodes([cluster.get_node({"pid": int(path.name.removeprefix("pid-"))})], signal_number)
    assert cluster.wait_for_result()["result"] == make_result(2, 1)


def test_progress_sampler_has_a_private_cache(cluster):
    cluster.program = PROGRAM
    cluster.start_node("--task-count", 20000, "--round-count", 1, "--sleep-us", 200)
    cluster.wait_for_status(lambda status: status["task_count"] > 0, "the first tasks")
    cluster.run_tool("status", "--watch", "--json", "--interval-s", 0.1).assert_exit_code(0)
    cluster.assert_finished(make_result(20000, 1))


def test_sampled_task_sees_its_own_proposal(cluster):
    cluster.program = PROGRAM
    cluster.start_node("--propose", "--task-count", 3000, "--round-count", 1, "--sleep-us", 2000)
    cluster.wait_for_status(lambda status: status["task_count"] > 0, "the first tasks")
    cluster.run_tool("status", "--watch", "--json", "--interval-s", 0.1).assert_exit_code(0)
    cluster.assert_finished(make_result(3000, 1))


@pytest.mark.parametrize("scope", [[], ["--roll-back", "task"], ["--roll-back", "round"]])
def test_sequential_search_is_exact(cluster, scope):
    process = cluster.run_process(PROGRAM, "sequential", "--json", *scope)
    assert json.loads(process.read_stdout())["result"] == make_result(1000)
