"""Long tasks keep a worker between tasks, split on demand, know a leaver's deadline, and finish a round."""

import collections
import json
import signal

import pytest

from processes import wait_until

PROGRAM = "splitting-search"
Start = collections.namedtuple("Start", "pid worker_task_count begin end")


@pytest.fixture(name="log_path")
def select_program(cluster):
    cluster.program = PROGRAM
    path = cluster.directory / "starts"
    path.touch()
    return path


def read_starts(log_path):
    return [Start(*map(int, line.split())) for line in log_path.read_text().split("\n")[:-1]]


def open_gate(log_path):
    log_path.with_suffix(".gate").touch()


def run_search(cluster, *arguments):
    process = cluster.run_process(PROGRAM, *arguments)
    process.assert_exit_code(0)
    return json.loads(process.read_stdout())["result"]


@pytest.mark.parametrize("command", [("sequential",), ("run", "--nodes", 1, "--workers", 1)])
def test_single_worker_is_made_once_and_never_splits(cluster, log_path, command):
    assert run_search(cluster, *command, "--json", "halve", 100, log_path, "--rounds", 3) == sum(range(100))
    # The sampler of the progress estimate has a worker of its own.
    assert {start[1:] for start in read_starts(log_path)} == {(count, 0, 100) for count in range(3)}


@pytest.mark.sanitizer
@pytest.mark.parametrize("options, task_age_s", [([], 0.45), (["--checkpoint-interval-ms", 600_000], 1)])
def test_one_task_splits_for_all_workers_of_all_nodes(cluster, log_path, options, task_age_s):
    """A checkpoint splits the tasks that have run for 0.5 s."""
    nodes = cluster.start_nodes(3, *options, "halve", 10**7, log_path)
    expected_workers = collections.Counter({node.pid: 2 for node in nodes})

    def count_workers():
        starts = read_starts(log_path)
        return collections.Counter(start.pid for start in starts if start.worker_task_count == 0)

    wait_until(lambda: count_workers() >= expected_workers, "a task on every worker")
    cluster.wait_for_status(lambda status: status["oldest_task_seconds"] > task_age_s, "the last split")
    cluster.signal_nodes(nodes, signal.SIGTERM)
    # A node whose notice arrives first may leave before the job is suspended.
    assert {node.wait_for_exit() for node in nodes} - {0} == {75}


def test_splits_are_exact_under_churn(cluster, log_path):
    nodes = cluster.start_nodes(4, "halve", 20_000, log_path)
    cluster.wait_for_stable_members(nodes)
    cluster.remove_nodes(nodes[:1])
    cluster.start_node()
    cluster.kill_nodes(nodes[1:2])
    assert cluster.wait_for_result()["result"] == sum(range(20_000))


def test_task_that_only_respawns_itself_makes_progress(cluster, log_path):
    arguments = ("run", "--nodes", 2, "--workers", 2, "--json", "respawn", 500, log_path)
    assert run_search(cluster, *arguments) == sum(range(500))
    assert 2 < len(read_starts(log_path)) < 60


def test_task_that_returns_before_the_leave_deadline_counts(cluster, log_path):
    leaver = cluster.start_node("--leave-timeout-ms", 4000, "deadline", 10**7, log_path, worker_count=1)
    wait_until(lambda: read_starts(log_path), "the first task")
    joiner = cluster.start_node()
    cluster.wait_for_stable_members([leaver, joiner])
    cluster.remove_nodes([leaver])
    times_ns = [leaver.wait_for_event(name)["unix_time_ns"] for name in ("leaving", "left")]
    assert times_ns[1] - times_ns[0] > 1.5e9
    starts = wait_until(lambda: read_starts(log_path)[1:], "the remainder")
    assert starts[0].pid == joiner.pid and starts[0].begin > 0
    cluster.kill_processes()


@pytest.mark.sanitizer
@pytest.mark.parametrize("mode", ["finish", "finish-keys"])
@pytest.mark.parametrize("command", [("sequential",), ("run", "--nodes", 3, "--workers", 2)])
def test_finish_ends_each_round_without_its_other_tasks(cluster, log_path, command, mode):
    open_gate(log_path)
    assert run_search(cluster, *command, "--json", mode, 1000, log_path, "--rounds", 3) == 3


def test_check_accepts_finish(cluster, log_path):
    open_gate(log_path)
    process = cluster.run_process(PROGRAM, "check", "finish", 100, log_path, "--rounds", 2)
    assert "every task repeated: equal" in process.read_stdout()
    verdict = process.read_stdout().splitlines()[-1].split(":")[0]
    assert (verdict, process.get_exit_code()) in [("PASSED", 0), ("INCONCLUSIVE", 2)]


@pytest.mark.parametrize("signal_number", [None, signal.SIGTERM, signal.SIGKILL])
def test_finish_abandons_running_tasks_and_their_provisional_values(cluster, log_path, signal_number):
    nodes = cluster.start_nodes(4, "finish", 1000, log_path, "--rounds", 3)
    cluster.wait_for_stable_members(nodes)
    wait_until(lambda: len({start.pid for start in read_starts(log_path)}) == 4, "tasks on all nodes")
    finisher_pid = next(start.pid for start in read_starts(log_path) if start.end == 1)
    open_gate(log_path)
    if signal_number is not None:
        next(node for node in nodes if node.pid == finisher_pid).send_signal(signal_number)
        cluster.start_node()
    assert cluster.wait_for_result()["result"] == 3
