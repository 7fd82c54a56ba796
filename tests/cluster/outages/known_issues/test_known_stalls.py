"""Replies, tasks and results wait for nothing that they do not need."""

import os
import signal
import time

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from limit_job import get_call_count, read_printed_result, select_limit_search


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


@mark_known_issue("each state that waits at its key has its path applied before it is pruned", False)
def test_decision_with_keys_applies_few_moves_after_its_solution(cluster):
    select_limit_search(cluster, "sequences")
    move_count = 20_000
    launcher = cluster.start_launcher("--workers", 1, "--json", move_count, *["--keys"] * HAS_TRIGGER)
    assert read_printed_result(launcher)["witness"]
    late_count = get_call_count(cluster, "moves") - move_count
    message = f"{late_count} moves follow the solution, and {move_count} precede it"
    assert_promise(late_count <= move_count // 10, message, has_known_symptom=True)
