"""A finish, a suspension, a leave and a checkpoint each keep the work that tasks have done."""

import collections
import json
import signal

import pytest

from processes import wait_until

PROGRAM = "stopping-search"
SUSPENDED = 75


@pytest.fixture(name="log_path")
def select_program(cluster):
    cluster.program = PROGRAM
    path = cluster.directory / "steps"
    path.touch()
    return path


@pytest.fixture(params=["threads", "processes"])
def select_worker_kind(request, monkeypatch):
    if request.param == "processes":
        monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1")


def read_steps(log_path):
    return [int(line) for line in log_path.read_text().split("\n")[:-1]]


def wait_for_further_steps(log_path, step_count):
    expected_count = len(read_steps(log_path)) + step_count
    wait_until(lambda: len(read_steps(log_path)) >= expected_count, f"{step_count} further steps")


def run_search(cluster, command, *arguments):
    process = cluster.run_process(PROGRAM, command, "--json", *arguments)
    process.assert_exit_code(0)
    return json.loads(process.read_stdout())


@pytest.mark.sanitizer
def test_finish_keeps_the_results_of_the_tasks_before_a_long_one(cluster, log_path):
    task_count = 100_000
    cluster.start_nodes(2, "finish-after-chain", task_count, log_path)
    cluster.wait_for_status(lambda status: status["task_count"] > task_count, "the commit of the chain")
    log_path.with_suffix(".gate").touch()
    assert cluster.wait_for_result()["result"] == task_count


@pytest.mark.sanitizer
@pytest.mark.parametrize(("finish_delay_ms", "round_count"), [(0, 50), (100, 10)])
def test_keyed_children_of_a_finishing_task_do_not_run(cluster, log_path, finish_delay_ms, round_count):
    """During the delay, another thread publishes for the task."""
    options = ["--nodes", 3, "--workers", 2, "--step-ms", finish_delay_ms, "--rounds", round_count]
    assert run_search(cluster, "run", *options, "finish-after-keys", 1000, log_path)["result"] == 0


@pytest.mark.sanitizer
@pytest.mark.usefixtures("select_worker_kind")
@pytest.mark.parametrize("node_count", [1, 3])
def test_suspension_repeats_no_step(cluster, log_path, node_count):
    """No periodic checkpoint saves a step."""
    step_count = 600 * node_count
    arguments = ["--checkpoint-interval-ms", 600_000, "--step-ms", 10, "steps", step_count, log_path]
    nodes = cluster.start_nodes(node_count, *arguments, worker_count=1)
    cluster.wait_for_members(nodes)
    wait_for_further_steps(log_path, 20)
    nodes[0].send_signal(signal.SIGINT)
    for node in nodes:
        node.assert_exit_code(SUSPENDED)
    cluster.start_node(*arguments, worker_count=4 * node_count).assert_exit_code(0)
    assert cluster.read_result()["result"] == step_count
    assert sorted(read_steps(log_path)) == list(range(step_count))


def test_time_limit_saves_the_short_tasks_since_the_last_checkpoint(cluster):
    cluster.program = "n_queens"
    options = ["--workers", 1, "--checkpoint-interval-ms", 600_000, "--time-limit-s", 3]
    cluster.start_launcher(*options, 20).assert_exit_code(SUSPENDED)
    assert json.loads(cluster.run_tool("status", "--json").read_stdout())["task_count"] > 0


def test_suspension_does_not_await_a_task_that_never_splits(cluster, log_path):
    node = cluster.start_node("--leave-timeout-ms", 600_000, "finish-after-chain", 1000, log_path)
    cluster.wait_for_status(lambda status: status["task_count"] > 1000, "the commit of the chain")
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(SUSPENDED, timeout_s=10)


def test_task_completes_its_calls_when_every_node_leaves(cluster, log_path):
    arguments = ["--step-ms", 500, "table-steps", 8, log_path]
    node = cluster.start_node("--leave-timeout-ms", 6000, *arguments, worker_count=1)
    wait_for_further_steps(log_path, 2)
    node.send_signal(signal.SIGTERM)
    node.assert_exit_code(SUSPENDED)
    cluster.start_node(*arguments, worker_count=6).assert_exit_code(0)
    assert cluster.read_result()["result"] == 8
    assert sorted(read_steps(log_path)) == list(range(8))


@pytest.mark.usefixtures("select_worker_kind")
def test_snapshot_has_the_steps_of_a_busy_worker(cluster, log_path):
    """No worker is idle, so only its age makes the task split."""
    arguments = ["--step-ms", 10, "steps", 10**7, log_path]
    node = cluster.start_node(*arguments, worker_count=1)
    cluster.wait_for_status(lambda status: status["task_count"] >= 3, "two splits")
    cluster.take_snapshot()
    cluster.kill_nodes([node])
    log_path.write_text("")
    cluster.start_node(*arguments, worker_count=1)
    wait_for_further_steps(log_path, 20)
    assert 0 not in read_steps(log_path)
    cluster.kill_processes()


def test_task_with_a_long_preparation_does_not_split_before_it_has_worked(cluster, log_path):
    options = ["--workers", 1, "--checkpoint-interval-ms", 50, "--preparation-ms", 700, "--step-ms", 10]
    document = run_search(cluster, "run", *options, "steps", 100, log_path)
    reference = run_search(cluster, "sequential", "steps", 1, log_path)
    assert document["result"] == 100
    assert document["statistics"]["task_count"] == reference["statistics"]["task_count"]


@pytest.mark.usefixtures("select_worker_kind")
@pytest.mark.parametrize(
    "mode", ["restart", "restart-with-count", "restart-with-sibling", "restart-with-count-and-sibling"]
)
def test_task_that_restarts_after_each_split_by_age_ends(cluster, log_path, mode):
    options = ["--workers", 1, "--checkpoint-interval-ms", 20, "--step-ms", 10]
    assert run_search(cluster, "run", *options, mode, 120, log_path)["result"] == 120


def read_worker_lines(log_path):
    return collections.Counter(log_path.with_suffix(".workers").read_text().split())


@pytest.mark.sanitizer
@pytest.mark.usefixtures("select_worker_kind")
def test_slow_destructors_of_workers_complete_in_parallel(cluster, log_path):
    """One after the other, they would exceed the leave timeout."""
    options = ["--workers", 6, "--leave-timeout-ms", 6000, "--destructor-ms", 2000, "--step-ms", 10]
    assert run_search(cluster, "run", *options, "steps", 300, log_path)["result"] == 300
    lines = read_worker_lines(log_path)
    assert lines["destroyed"] == lines["made"] > 3


def test_launcher_awaits_a_destructor_after_the_exit_of_other_nodes(cluster, log_path):
    options = ["--nodes", 3, "--workers", 1, "--destructor-ms", 3000]
    assert run_search(cluster, "run", *options, "steps", 1, log_path)["result"] == 1
    assert read_worker_lines(log_path) == {"made": 1, "destroyed": 1}


@pytest.mark.usefixtures("select_worker_kind")
def test_destructor_that_exceeds_the_leave_timeout_is_reported(cluster, log_path):
    node = cluster.start_node("--leave-timeout-ms", 1000, "--destructor-ms", 600_000, "steps", 1, log_path)
    node.assert_exit_code(0)
    assert "--leave-timeout-ms" in node.read_stderr()


@pytest.mark.usefixtures("select_worker_kind")
@pytest.mark.parametrize("mode", ["read-after-finish", "register-after-finish"])
def test_round_does_not_prune_by_the_value_of_an_abandoned_task(cluster, log_path, mode):
    node = cluster.start_node(mode, 100, log_path, "--rounds", 2, worker_count=2)
    node.assert_exit_code(0)
    assert cluster.read_result()["result"] == 100


def test_rounds_after_a_finish_may_read_records_that_abandoned_tasks_keep_updating(cluster, log_path):
    node = cluster.start_node("update-until-finish", 10, log_path, "--rounds", 40, worker_count=2)
    node.assert_exit_code(0)
    assert cluster.read_result()["result"] == 20 * 10


def test_round_that_prunes_by_an_abandoned_value_that_set_up_code_has_read_fails(cluster, log_path):
    node = cluster.start_node("read-after-finish-and-set-up", 100, log_path, "--rounds", 2, worker_count=2)
    node.assert_exit_code(1)
    assert "rolled_back_update_read" in cluster.read_result()["error"]


@pytest.mark.usefixtures("select_worker_kind")
def test_read_of_a_record_with_a_witness_is_guarded_unless_set_up_code_reads_it(cluster, log_path):
    node = cluster.start_node("witness-after-finish", 100, log_path, "--rounds", 2, worker_count=2)
    node.assert_exit_code(1)
    assert cluster.read_result()["error"].startswith("rolled_back_update_read: the job has ended")


@pytest.mark.usefixtures("select_worker_kind")
def test_set_up_code_may_take_the_answer_from_a_record_that_tasks_read(cluster, log_path):
    node = cluster.start_node("witness-as-answer", 100, log_path, "--rounds", 3, worker_count=2)
    node.assert_exit_code(0)
    assert cluster.read_result()["result"] == 100
