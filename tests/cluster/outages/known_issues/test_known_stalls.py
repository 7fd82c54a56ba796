"""Replies, tasks and results wait for nothing that they do not need."""

import json
import os
import signal
import time

from known_issue import HAS_TRIGGER, assert_promise, assert_time_promise, mark_known_issue
from limit_job import get_call_count, read_printed_result, select_limit_search

from processes import DEFAULT_TIMEOUT_S, poll_condition, wait_until


@mark_known_issue("a monitor rereads the job directory on the thread of its connection", False)
def test_monitor_replies_while_its_job_directory_hangs(cluster, search, start_client):
    """The monitor's path to the directory is a symbolic link, and the hanging mount is a set of FIFOs."""
    nodes = search.start_job(1)
    start_client().run_operation("create", "x", value=7)
    mount_path, hanging_path = cluster.directory / "mount", cluster.directory / "hanging"
    mount_path.symlink_to(cluster.job_directory)
    monitor = start_client("--job-dir", mount_path, "--monitor")
    assert monitor.run_operation("read", "x") == 7
    if HAS_TRIGGER:
        hanging_path.mkdir()
        for path in cluster.job_directory.glob("*.json"):
            os.mkfifo(hanging_path / path.name)
        (cluster.directory / "link").symlink_to(hanging_path)
        (cluster.directory / "link").replace(mount_path)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    monitor.send_request("read", "x")
    time.sleep(0.3)
    cluster.signal_nodes(nodes, signal.SIGCONT)
    reply = monitor.read_reply(3)
    is_blocked = reply is None and monitor.process.poll() is None
    assert_promise(reply and reply.get("value") == 7, f"the reply after 3 s is {reply}", is_blocked)


@mark_known_issue("with a solution file, the bag cannot be inspected during a long task", False)
def test_tasks_behind_a_long_task_reach_a_joiner_with_a_solution_file(cluster):
    select_limit_search(cluster, "leaves")
    (cluster.directory / "start").touch()
    leaf_count, solution_path = 100, cluster.directory / "solutions.jsonl"
    arguments = [leaf_count, "--chain-length", 1_000_000, "--blocked-task", "--solution-count", 1]
    cluster.start_node(*arguments, *["--solutions", solution_path] * HAS_TRIGGER, worker_count=1)
    wait_until(lambda: get_call_count(cluster, "blocked"), "the long task")
    cluster.start_node(worker_count=1).wait_for_event("joined")
    has_started = poll_condition(lambda: get_call_count(cluster, "leaves"), 2)
    (cluster.directory / "release").touch()
    assert cluster.wait_for_result()["result"] == leaf_count
    if HAS_TRIGGER:
        assert sorted(map(int, solution_path.read_text().split())) == list(range(leaf_count))
    assert_promise(has_started, "the joiner has no task after 2 s", has_known_symptom=True)


@mark_known_issue("each report constructs the search of every running instance, to format its bound", False)
def test_slow_make_search_delays_no_instance_line(cluster):
    select_limit_search(cluster, "paths")
    (cluster.directory / "instances.txt").write_text("100\n" + "1000000\n" * 23)
    options = ["--child-ms", 20, "--set-up-ms", 800 if HAS_TRIGGER else 0, "--instances", "instances.txt"]
    cluster.start_launcher("--nodes", 3, "--workers", 8, *options)
    lines_path = cluster.job_directory / "instances.jsonl"
    wait_until(lambda: get_call_count(cluster, "leaves-100"), "the last task of the short instance")
    start_time = time.monotonic()
    wait_until(
        lambda: lines_path.exists() and lines_path.read_text().endswith("\n"), "a line", 2 * DEFAULT_TIMEOUT_S
    )
    delay_s = time.monotonic() - start_time
    line = json.loads(lines_path.read_text())
    assert (line["index"], line["result"]["optimum"]) == (0, 0)
    assert_time_promise(delay_s, 3, 2 * DEFAULT_TIMEOUT_S, "the first line")


@mark_known_issue("each state that waits at its key has its path applied before it is pruned", False)
def test_decision_with_keys_applies_few_moves_after_its_solution(cluster):
    select_limit_search(cluster, "sequences")
    move_count = 20_000
    launcher = cluster.start_launcher("--workers", 1, "--json", move_count, *["--keys"] * HAS_TRIGGER)
    assert read_printed_result(launcher)["witness"]
    late_count = get_call_count(cluster, "moves") - move_count
    message = f"{late_count} moves follow the solution, and {move_count} precede it"
    assert_promise(late_count <= move_count // 10, message, has_known_symptom=True)
