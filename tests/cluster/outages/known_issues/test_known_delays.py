"""The documented bounds on the lag of `add`, on joins, leaves and efficiency."""

import json
import re
import signal
import sys
import time

from known_issue import (
    HAS_TRIGGER,
    assert_exit_promise,
    assert_promise,
    assert_time_promise,
    mark_known_issue,
)

from processes import BIN_DIRECTORY, REPOSITORY_DIRECTORY, get_single_cpu_prefix, wait_until
from scripted_job import (
    MAX_ADD_LAG_S,
    read_sum_during_long_task,
    select_typed_search,
    start_job_with_slow_combine,
)


@mark_known_issue("the update of the running task is combined with those of the completed tasks", False)
def test_add_before_a_long_task_that_adds_first_is_visible_within_10_s(cluster, start_client):
    script = "long_task_after_add_adds" if HAS_TRIGGER else "long_task_after_add"
    _, reply, _ = read_sum_during_long_task(cluster, start_client, script)
    assert_promise(reply.get("value") == 1, reply, reply.get("error") == "not_found")


@mark_known_issue("the joiners wait for the timeout of the founder before one of them restarts the job", True)
def test_joiners_get_work_within_2_s_after_the_loss_of_the_founder(cluster, search):
    founders = search.start_job(1, worker_count=2)
    cluster.signal_nodes(founders if HAS_TRIGGER else [], signal.SIGSTOP)
    delays_s = [
        (node.wait_for_event("first_task")["unix_time_ns"] - node.start_unix_time_ns) / 1e9
        for node in cluster.start_nodes(4)
    ]
    assert_time_promise(max(delays_s), 2, 30, "the slowest joiner's first task")


@mark_known_issue("a silent node contributes nothing until its eviction, and its work is repeated", False)
def test_efficiency_is_85_percent_with_frequent_pauses(cluster):
    tool_directory = REPOSITORY_DIRECTORY / "tools/promises"
    options = ["--bin-directory", BIN_DIRECTORY, "--duration-s", 30, "--random-seed", 3, "--mean-gap-s", 1]
    options += ["record", "--faults", "pause" if HAS_TRIGGER else "none"]
    recorder = cluster.run_process(sys.executable, tool_directory / "record_run.py", *options, timeout_s=240)
    recorder.assert_exit_code(0)
    output = cluster.run_process(sys.executable, tool_directory / "check_run.py", "record").read_stdout()
    match = re.search(r"efficiency ([\d.]+)% of all granted time", output)
    assert match, output
    assert "PASS: 1. The result is exact" in output and "FAIL: 3." not in output, output
    assert_promise(float(match[1]) >= 85, match[0], float(match[1]) >= 50)


@mark_known_issue("the whole stack of an in-place tree is one chunk, which each checkpoint replicates", False)
def test_node_with_a_deep_in_place_stack_leaves_within_its_notice(cluster):
    """Stands for a depth of 10^8 with a notice of 10 s, which needs tens of gigabytes."""
    select_typed_search(cluster, "deep_chain")
    cluster.command_prefix += get_single_cpu_prefix()
    depth = 1_000_000 if HAS_TRIGGER else 30_000
    arguments = [depth, "--leave-timeout-ms", 100]
    nodes = cluster.start_nodes(3, *arguments, worker_count=1)

    def are_all_nodes_busy():
        status = cluster.get_status() or {}
        busy_pids = {member["pid"] for member in status.get("nodes", []) if member["task_count"]}
        return busy_pids == {node.pid for node in nodes} and status["task_count"] >= depth

    durations_s = []
    for _ in range(5):
        start_time = time.monotonic()
        wait_until(are_all_nodes_busy, "progress at the full depth", 180)
        durations_s.append(time.monotonic() - start_time)
        leaver = nodes.pop(0)
        cluster.signal_nodes([leaver], signal.SIGTERM)
        assert_exit_promise(leaver, "the handover was incomplete at the leave timeout")
        nodes.append(cluster.start_node(*arguments, worker_count=1))
    assert_time_promise(max(durations_s), 30, 180, "progress at the full depth")


@mark_known_issue("an `add` waits for a publication, whose interval grows with the merge time", False)
def test_add_is_visible_within_10_s_with_a_slow_combine(cluster, start_client):
    combine_ms = 200 if HAS_TRIGGER else 0
    start_job_with_slow_combine(cluster, combine_ms, worker_count=32, options=["--timed-adds"])
    client = start_client()
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        read_unix_time_s = time.time()
        client.send_request("read", "add_times_s")
        start_unix_time_s = (cluster.directory / "start").stat().st_mtime
        reply = client.read_reply()
        assert "value" in reply or reply["error"] == "not_found", reply
        latest_add_time_s = max(map(int, reply.get("value", {})), default=start_unix_time_s)
        lag_s = read_unix_time_s - (latest_add_time_s + 1)
        assert_time_promise(lag_s, MAX_ADD_LAG_S, 60, "the visibility of an `add`")
        time.sleep(0.5)


@mark_known_issue("each chunk of an instance gets a new bag", is_deterministic=False)
def test_worker_calls_make_root_once_for_an_instance_with_moves(cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("MAIN_FORM", "appended_table")
    path = tmp_path / "lines"
    path.write_text("11\n10\n")
    command = ["run", "--workers", 4] if HAS_TRIGGER else ["sequential"]
    process = cluster.run_process("round-state-search", *command, "--json", "--instances", path)
    process.assert_exit_code(0)
    lines = json.loads(process.read_stdout())["result"]["instances"]
    assert [line["result"] for line in lines] == [2048, 1024]
    call_count = process.read_stderr().count("make_root call")
    assert_promise(call_count <= 2 * 4, f"{call_count} calls of `make_root`", call_count <= 2 * (2048 + 1024))
