"""A job gives the sequential result, and the runtime rejects no correct search."""

import json

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import wait_until
from scripted_job import select_typed_search, start_script, wait_for_blocked_task


def crash_blocked_task(cluster, script):
    """Return the result document of a job in which one tolerated crash repeats the root task."""
    start_script(cluster, 5, script)
    node = wait_for_blocked_task(cluster)
    cluster.kill_nodes([node] if HAS_TRIGGER else [])
    (cluster.directory / "release").touch()
    return cluster.wait_for_result()


@mark_known_issue("a table entry outlives the rollback of its task, and prunes the repetition", True)
def test_visited_mark_in_a_table_gives_no_wrong_result(cluster):
    document = crash_blocked_task(cluster, "visited_table")
    is_exact_or_refused = document["state"] == "failed" or document["result"] == 1
    assert_promise(is_exact_or_refused, document, document["result"] == 0)


@mark_known_issue("the value with which a task creates a register is not provisional", True)
def test_pruning_by_the_initial_value_of_a_register_gives_no_wrong_result(cluster):
    document = crash_blocked_task(cluster, "created_register_without_update")
    is_exact_or_refused = document["state"] == "failed" or document["result"] == 1
    assert_promise(is_exact_or_refused, document, document["result"] == 0)


@mark_known_issue("a store of the value that the task has just read does not confirm that value", False)
def test_strict_pruning_by_a_read_survives_a_crash(cluster):
    document = crash_blocked_task(cluster, "strict_pruning")
    is_known_error = document.get("error", "").startswith("rolled_back_update_read")
    assert_promise(document["state"] == "finished", document, is_known_error)
    assert document["result"] == 1


@mark_known_issue("an input file needs no final newline", is_deterministic=True)
def test_input_that_is_truncated_inside_its_last_number_is_refused(cluster):
    text = "2 50\n60 10\n100 200\n"
    (cluster.directory / "items").write_text(text[:-2] if HAS_TRIGGER else text)
    process = cluster.run_process("lifeline-knapsack", "sequential", "--json", "items")
    if process.get_exit_code() != 2 or "line 3" not in process.read_stderr():
        optimum = json.loads(process.read_stdout())["result"]["optimum"]
        assert_promise(optimum == 60, f"the optimum is {optimum}", optimum == 160)


def run_round_after_finish(cluster, mode):
    """Return the result document of a job whose second round adds 100 unless it sees an abandoned value."""
    cluster.program = "stopping-search"
    mode = mode if HAS_TRIGGER else "read-after-finish"
    cluster.start_node(mode, 100, cluster.directory / "steps", "--rounds", 2, worker_count=2)
    return cluster.wait_for_result()


@mark_known_issue("set-up code reads the value of an abandoned task, since it may be the answer", True)
def test_set_up_code_passes_no_abandoned_value_as_a_bound(cluster):
    document = run_round_after_finish(cluster, "bound-from-set-up")
    is_exact_or_refused = document["state"] == "failed" or document["result"] == 100
    assert_promise(is_exact_or_refused, document, document["result"] == 0)


@mark_known_issue("set-up code that reads a record is assumed to take the answer from it", True)
def test_set_up_code_that_ignores_the_witness_that_it_reads_gives_no_wrong_result(cluster):
    document = run_round_after_finish(cluster, "witness-ignored")
    is_exact_or_refused = document["state"] == "failed" or document["result"] == 100
    assert_promise(is_exact_or_refused, document, document["result"] == 0)


@mark_known_issue("tasks cannot omit a value that set-up code has read", True)
def test_task_may_read_an_abandoned_value_after_set_up_code(cluster):
    document = run_round_after_finish(cluster, "read-after-finish-and-set-up")
    is_known_error = document.get("error", "").startswith("rolled_back_update_read")
    assert_promise(document["state"] == "finished", document, is_known_error)
    assert document["result"] == 100


@mark_known_issue("a client names no round, so a repeated earlier round sees its update", True)
def test_update_of_a_client_reaches_no_earlier_round(cluster, gated_job, start_client):
    """The task of round 0 lowers `limit/0` to 3. No task of round 1 uses that register."""
    gated_job.faulty_path_text = ""
    nodes = gated_job.start_job(1)
    cluster.wait_for_tasks(nodes)
    gated_job.client.run_operation("write", "gate", value=0)  # Its reply waits for a snapshot of round 0.
    gated_job.client.run_operation("write", "gate", value=1)
    # Like `status`, a monitor shows the round without a snapshot.
    monitor = start_client("--job-dir", cluster.job_directory, "--timeout-s", 120, "--monitor")
    wait_until(lambda: monitor.run_operation("read", "set_up_count") == 1, "the set-up of round 1")
    if HAS_TRIGGER:
        cluster.kill_nodes(nodes)
        # Without workers, the repeated task of round 0 cannot precede the client's write.
        cluster.wait_for_members([cluster.start_node("--default-problem", worker_count=0)])
    gated_job.client.run_operation("write", "limit/0", value=100)
    gated_job.start_nodes(1)
    gated_job.run_steps(1)
    value = gated_job.read_values(["limit/0"])["limit/0"]
    assert_promise(value == 100, f"the register `limit/0` is {value}", value == 3)


def assert_joiner_is_admitted(cluster):
    joiner = cluster.start_node(worker_count=1)

    def is_decided(status):
        busy_pids = [node["pid"] for node in status["nodes"] if node["task_count"]]
        return not joiner.is_running() or joiner.pid in busy_pids

    cluster.wait_for_status(is_decided, "a refusal or a completed task")
    is_refused = joiner.get_exit_code() == 1 and "computes differently" in joiner.read_stderr()
    assert_promise(joiner.is_running(), joiner.read_stderr(), is_refused)
    cluster.kill_processes()


@mark_known_issue("the runtime cannot see which elements the tasks read", True)
def test_node_with_another_unused_array_element_is_admitted(cluster):
    select_typed_search(cluster, "partial_array")
    if HAS_TRIGGER:
        (cluster.directory / "indeterminate").touch()
    cluster.start_busy_nodes(1, "--default-problem", worker_count=1)
    assert_joiner_is_admitted(cluster)
