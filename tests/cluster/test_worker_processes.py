"""A search with `is_thread_safe = false` runs in worker processes, whose loss costs only time."""

import json
import os
import random
import signal
import time

import pytest

from processes import BIN_DIRECTORY, read_events, wait_until
from worker_processes import kill_process, list_pids_named

PROGRAM = "process-search"
OBJECT_OPTIONS = pytest.mark.parametrize("options", [[], ["--objects"]], ids=["plain", "objects"])


@pytest.fixture(autouse=True)
def select_program(cluster):
    cluster.program = PROGRAM


def get_expected_result(depth, options=()):
    leaf_count = 2**depth
    index_sum = leaf_count * (leaf_count - 1) // 2
    return {
        "sums": {"leaf_count": leaf_count, "index_sum": index_sum},
        "accumulated_sum": index_sum,
        "max_index": leaf_count - 1 if "--objects" in options else -1,
    }


def get_fault_options(cluster, fault, count=1000, leaf=0):
    path = cluster.directory / "fault-"
    return ["--fault", fault, "--fault-count", count, "--fault-leaf", leaf, "--fault-path", path]


def count_faults(cluster):
    return len(list(cluster.directory.glob("fault-*")))


def wait_for_fault_pid(cluster):
    path = cluster.directory / "fault-0"
    return int(wait_until(lambda: path.exists() and path.read_text(), "the fault"))


def run_exactly(cluster, depth, *options, worker_count=2):
    """Run one node, which must survive, and check every output of the tasks."""
    solution_path = cluster.job_directory.with_suffix(".jsonl")
    node = cluster.start_node(depth, *options, "--solutions", solution_path, worker_count=worker_count)
    document = cluster.assert_finished(get_expected_result(depth, options))
    assert document["statistics"]["task_count"] == 2 ** (depth + 1) - 1
    assert sorted(map(int, solution_path.read_text().split())) == list(range(2**depth))
    assert len(node.read_events("joined")) == 1
    return node


@pytest.mark.sanitizer
@OBJECT_OPTIONS
def test_static_state_is_private_to_each_worker(cluster, options):
    cluster.start_launcher(12, "--leaf-us", 100, *options, "--nodes", 2, "--workers", 3).assert_exit_code(0)
    assert cluster.read_result()["result"] == get_expected_result(12, options)


@OBJECT_OPTIONS
@pytest.mark.parametrize(
    "step", ["make_bag", "load", "process", "split", "isolate", "release", "spill", "take_output"]
)
def test_kill_at_each_step_of_a_publication(cluster, monkeypatch, step, options):
    monkeypatch.setenv("KILL_STEP", step)
    monkeypatch.setenv("KILL_PATH", str(cluster.directory / "fault-"))
    depth, leaf_us = (7, 6000) if step == "isolate" else (13, 100)
    # A worker limits its publications by their measured cost, so a job on a loaded host can end before the
    # fourth kill. A longer job then continues with the remaining ones.
    for job_index in range(6):
        cluster.job_directory = cluster.directory / f"job-{job_index}"
        run_exactly(cluster, depth, "--leaf-us", leaf_us * 2**job_index, *options)
        if count_faults(cluster) == 4:
            break
    assert count_faults(cluster) == 4
    assert any(node.read_events("worker_crashed") for node in cluster.nodes)


@pytest.mark.parametrize("step", ["object", "finish"])
def test_kill_outside_of_a_publication(cluster, monkeypatch, step):
    monkeypatch.setenv("KILL_STEP", step)
    monkeypatch.setenv("KILL_PATH", str(cluster.directory / "fault-"))
    run_exactly(cluster, 10, "--objects")
    assert count_faults(cluster) == 4


@OBJECT_OPTIONS
@pytest.mark.parametrize(
    # The sanitizers report a fatal signal, or the allocations of its handler.
    "fault",
    ["abort", "segv", "exit", pytest.param("kill", marks=pytest.mark.sanitizer), "bad_alloc"],
)
def test_worker_that_ends_is_replaced(cluster, fault, options):
    node = run_exactly(cluster, 12, *options, *get_fault_options(cluster, fault, count=2, leaf=3000))
    assert len(node.read_events("worker_crashed")) == 2


@pytest.mark.parametrize("site", ["make_search", "set_up", "report"])
def test_crash_outside_of_a_task(cluster, site):
    run_exactly(cluster, 8, *get_fault_options(cluster, "segv", count=2), "--fault-site", site)
    assert count_faults(cluster) == 2


@pytest.mark.parametrize("site", ["make_search", "set_up", "report"])
def test_repeated_crash_outside_of_a_task_fails_the_job(cluster, site):
    cluster.start_node(8, *get_fault_options(cluster, "segv"), "--fault-site", site).assert_exit_code(1)
    assert cluster.read_result()["error"].startswith("task_crashed: ")
    assert count_faults(cluster) == 3


@OBJECT_OPTIONS
@pytest.mark.parametrize(
    "fault, cause", [("segv", "SIGSEGV"), ("exit", "exit()"), ("kill", "SIGKILL"), ("bad_alloc", "bad_alloc")]
)
def test_task_that_keeps_crashing_is_named_and_replayed(cluster, fault, cause, options):
    depth = 12 if options else 20
    leaf = 2**depth - 1000
    fault_options = get_fault_options(cluster, fault, leaf=leaf)
    cluster.start_launcher(depth, *options, *fault_options, "--nodes", 2, "--workers", 2).assert_exit_code(1)
    error = cluster.read_result()["error"]
    task_line = "task: " + json.dumps({"level": depth, "index": leaf}, separators=(",", ":"))
    assert error.startswith("task_crashed: a task has crashed ") and cause in error and task_line in error
    assert ("cause_fault" in error) == (fault in ("segv", "exit"))
    fault_count = count_faults(cluster)
    replay = cluster.run_process(PROGRAM, "replay", "--job-dir", cluster.job_directory)
    assert replay.get_exit_code() != 0 and task_line in replay.read_stderr()
    assert count_faults(cluster) == fault_count + 1


@pytest.mark.sanitizer
def test_exception_fails_the_job_at_once(cluster):
    node = cluster.start_node(10, *get_fault_options(cluster, "throw", leaf=77))
    node.assert_exit_code(1)
    assert cluster.read_result()["error"] == "a task threw an exception: the requested exception"
    assert 'task: {"level":10,"index":77}' in node.read_stderr()
    assert count_faults(cluster) == 1


@OBJECT_OPTIONS
def test_random_kills_of_workers_and_templates_change_no_membership(cluster, options):
    nodes = cluster.start_busy_nodes(3, 15, "--leaf-us", 500, *options)
    kill_count = 0
    while kill_count < 40 and not cluster.has_ended():
        name = "lifeline-parent" if kill_count % 5 == 4 else "lifeline-worker"
        for pid in list_pids_named(random.choice(nodes), name)[:1]:
            kill_process(pid)
            kill_count += 1
        time.sleep(0.1)
    cluster.assert_finished(get_expected_result(15, options))
    assert kill_count >= 5
    assert [len(node.read_events("joined")) for node in nodes] == [1, 1, 1]


def test_rollback_kills_an_abandoned_task(cluster):
    """The task never returns at its first attempt. The loss of the other worker rolls it back."""
    fault_options = get_fault_options(cluster, "hang", count=1)
    node = cluster.start_node(12, "--objects", "--leaf-us", 1000, *fault_options)
    hanging_pid = wait_for_fault_pid(cluster)

    def kill_other_workers():
        for pid in set(list_pids_named(node, "lifeline-worker")) - {hanging_pid}:
            kill_process(pid)
        time.sleep(0.3)
        return hanging_pid not in node.list_session_pids()

    wait_until(kill_other_workers, "the end of the abandoned task")
    cluster.assert_finished(get_expected_result(12, ["--objects"]))


@pytest.mark.parametrize("site", ["task", "make_search"])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGINT])
def test_no_worker_outlives_its_node(cluster, signal_number, site):
    fault_options = get_fault_options(cluster, "hang")
    node = cluster.start_node(8, *fault_options, "--fault-site", site, "--leave-timeout-ms", 1000)
    wait_for_fault_pid(cluster)
    node.send_signal(signal_number)
    node.wait_for_exit()
    cluster.assert_no_process_left(timeout_s=5)


def test_children_of_a_killed_worker_are_killed(cluster):
    node = cluster.start_node(8, *get_fault_options(cluster, "child", count=1))
    wait_until(lambda: list_pids_named(node, "sleep"), "the child of the task")
    os.kill(wait_for_fault_pid(cluster), signal.SIGKILL)
    cluster.assert_finished(get_expected_result(8))


@pytest.mark.sanitizer
def test_notice_to_all_processes_is_a_leave(cluster):
    nodes = cluster.start_busy_nodes(3, 15, "--leaf-us", 500)
    os.killpg(nodes[-1].pid, signal.SIGTERM)
    cluster.assert_left(nodes[-1:])
    cluster.assert_finished(get_expected_result(15))
    assert not nodes[-1].read_events("worker_crashed")


def test_workers_do_not_delay_the_result_like_child_processes(cluster):
    def measure_job_s():
        process = cluster.run_process(PROGRAM, "run", 8, "--leaf-us", 100, "--workers", 4, "--json")
        return json.loads(process.read_stdout())["statistics"]["elapsed_seconds"]

    wait_until(lambda: measure_job_s() < 1, "a job that is shorter than the reclaim delay", 20)


def test_second_job_of_a_process_is_refused(cluster, monkeypatch):
    monkeypatch.setenv("FIRST_JOB", "1")
    node = cluster.start_node(8)
    node.assert_exit_code(2)
    assert "the first call of `run_main`" in node.read_stderr() and not cluster.has_ended()


def test_workers_inherit_the_search_of_the_template(cluster):
    """The node runs `make_search` too, because it sets a static variable."""
    run_exactly(cluster, 8, *get_fault_options(cluster, "none"), "--fault-site", "make_search")
    assert count_faults(cluster) == 2


def test_make_search_may_start_a_thread(cluster):
    run_exactly(cluster, 8, "--thread")


def test_workers_share_no_file_that_make_search_has_opened(cluster):
    run_exactly(cluster, 11, "--file", "--leaf-us", 200)


@pytest.mark.parametrize("variable", ["THREAD_IN_MAIN", "FILE_IN_MAIN"])
def test_each_worker_has_its_own_state_of_main(cluster, monkeypatch, variable):
    monkeypatch.setenv(variable, "1")
    fault_options = get_fault_options(cluster, "segv", count=2, leaf=1000)
    run_exactly(cluster, 11, "--objects", "--leaf-us", 200, *fault_options)
    assert count_faults(cluster) == 2


def test_output_of_workers_is_flushed(cluster):
    node = run_exactly(cluster, 8, "--print")
    lines = [line for line in node.read_stdout().splitlines() if line.startswith("leaf ")]
    assert sorted(lines) == sorted(f"leaf {index}" for index in range(2**8))


def test_check_passes(cluster):
    process = cluster.run_process(PROGRAM, "check", "--trials", 1, 12, "--leaf-us", 1000, "--objects")
    process.assert_exit_code(0)


@pytest.mark.skipif(not (BIN_DIRECTORY / "low_autocorrelation").exists(), reason="needs a Fortran compiler")
def test_fortran_example(cluster):
    cluster.program = "low_autocorrelation"
    launcher = cluster.start_launcher(22, "--nodes", 2, "--workers", 3)
    launcher.assert_exit_code(0)
    assert cluster.read_result()["result"]["optimum"] == 39
    assert not any(event["event"] == "worker_crashed" for event in read_events(launcher.event_log_path))
