"""A seeded run passes the promise check, and each check fails on a record that breaks its promise."""

import copy
import math
import subprocess
import sys

import promise_checks as checks
import pytest
from known_issues.known_issue import assert_promise, mark_known_issue
from namespace_network import is_network_supported
from run_record import Disruption, NodeProcess, Operation, RunRecord

from processes import BIN_DIRECTORY, REPOSITORY_DIRECTORY

TOOL_DIRECTORY = REPOSITORY_DIRECTORY / "tools/promises"
KEYED_SUM_NAMES = "unique_square_sum", "cheapest_square_sum"
TASK_COUNT = 10_000
END_TIME = 100


def make_event(name, time, **fields):
    return {"event": name, "unix_time_ns": int(time * 1e9), "pid": 0, "node_id": 0, "epoch": 0, **fields}


def make_process(node_id):
    return NodeProcess(
        worker_count=1,
        launcher_events=[make_event("start", 0), make_event("exit", END_TIME + 1, exit_code=0)],
        node_events=[
            make_event("joined", 0.1, node_id=node_id),
            make_event("all_workers_busy", 0.2, node_id=node_id),
            make_event("finished", END_TIME + 0.2, node_id=node_id, statistics={"rejected_message_count": 1}),
        ],
    )


@pytest.fixture(name="record")
def make_correct_record():
    """Node 2 is paused from second 10 to 15, and evicted at 12.5."""
    processes = [make_process(1), make_process(2)]
    processes[0].node_events.append(make_event("evicted", 12.5, node_id=1, epoch=5, detail="node 2 at x"))
    values = checks.compute_expected_values(TASK_COUNT, 16, 0)
    names = "task_count", "square_sum", "claim_count", "claimed_key_sum", "stale_read_count", "index_sums"
    search = {name: values.pop(name) for name in (*names, "solution_count", *KEYED_SUM_NAMES)}
    search |= {"task_time_ns": 180e9, "last_task_unix_time_ns": END_TIME * 1e9}
    values |= {"search": search, "search_end_unix_time_ns": (END_TIME + 0.1) * 1e9}
    report = {"expected_task_count": TASK_COUNT, "key_count": 16, "map_size": 0, "values": values}
    report["final_task_unix_time_ns"] = (END_TIME + 0.1) * 1e9
    history = [
        Operation("fetch_add", "x", 1, 2, value=0),
        Operation("fetch_add", "x", 3, 6, value=1),
        Operation("read", "x", 4, 5, value=1),
        Operation("read", "x", 97, 98, value=2),
        Operation("fetch_add", "x", 99),
    ]
    return RunRecord(
        processes=processes,
        results=[{"state": "finished", "result": report, "statistics": {"run_count": 1}}],
        disruptions=[Disruption(processes[1], "pause", 10, 15)],
        histories=[history],
        resource_samples=[[{"resident_bytes": 10 << 20, "descriptor_count": 30} for _ in range(100)]],
        directory_samples=[{"byte_count": 1 << 20, "file_count": 50} for _ in range(100)],
    )


def get_values(record):
    return record.results[0]["result"]["values"]


def add_executions(record, name, key, count):
    get_values(record)["search"][name] += count * (key + 1) ** 2


def add_other_result(record):
    record.results.append(copy.deepcopy(record.results[0]))
    record.results[1]["result"]["key_count"] += 1


def add_leak(record, name, growth):
    samples = record.directory_samples if name in record.directory_samples[0] else record.resource_samples[0]
    for index, sample in enumerate(samples):
        sample[name] += growth * index // 100


def add_event(record, *arguments, **fields):
    record.processes[1].node_events.append(make_event(*arguments, **fields))


def add_operation(record, *arguments, **fields):
    record.histories[0].append(Operation(*arguments, **fields))


def add_skipped_value(record):
    """The first increment applies twice, while the second is pending."""
    add_operation(record, "fetch_add", "y", 1, 2, value=1)
    add_operation(record, "fetch_add", "y", 1, 2, value=2)


DEFECTS = {
    checks.check_result: {
        "did not finish": lambda record: record.results.clear(),
        "different results": add_other_result,
        "task_count is": lambda record: get_values(record)["search"].update(task_count=TASK_COUNT + 1),
        "claim_count is": lambda record: get_values(record)["search"].update(claim_count=17),
        "unique_square_sum is": lambda record: add_executions(record, "unique_square_sum", 0, 1),
        "cheapest_square_sum is": lambda record: add_executions(record, "cheapest_square_sum", 5, -1),
        "accumulators is": lambda record: get_values(record)["accumulators"].reverse(),
        "index_sums is": lambda record: get_values(record)["search"]["index_sums"].update({"0": 1}),
        "stale_read_count is": lambda record: get_values(record)["search"].update(stale_read_count=1),
        "solution_count is": lambda record: get_values(record)["search"].update(solution_count=4),
        "witness is": lambda record: get_values(record).update(witness=1),
        "run_count is": lambda record: record.results[0]["statistics"].update(run_count=2),
    },
    checks.check_termination: {
        "round 0 ended 5.1": lambda record: get_values(record).update(search_end_unix_time_ns=105.1e9),
        "the job ended -": lambda record: add_event(record, "finished", END_TIME),
        "did not exit": lambda record: record.processes[0].launcher_events.pop(),
    },
    checks.check_references: {
        "stale value": lambda record: add_operation(record, "read", "x", 7, 8, value=1),
        "lost increment": lambda record: add_operation(record, "fetch_add", "x", 3, 6, value=1),
        "repeated increment": lambda record: add_operation(record, "read", "x", 98.1, 98.2, value=3),
        "skipped value": add_skipped_value,
        "got no value:": lambda record: add_operation(record, "read", "x", 7, 8, error="not_found"),
        "longest wait": lambda record: add_operation(record, "read", "x", 7, math.inf),
        "got no value in the last": lambda record: record.histories.append([]),
    },
    checks.check_fencing: {
        "was a member": lambda record: record.processes[0].node_events.pop(),
        "admitted twice": lambda record: add_event(record, "joined", 16, node_id=2),
        "acted under an id": lambda record: add_event(record, "view_changed", 16, node_id=2, epoch=6),
        "healthy node 1": lambda record: add_event(record, "evicted", 13, detail="node 1 at x"),
    },
    checks.check_elasticity: {
        "all workers busy": lambda record: record.processes[0].node_events[1].update(unix_time_ns=2.1e9),
        "efficiency 84": lambda record: get_values(record)["search"].update(task_time_ns=165e9),
    },
    checks.check_resources: {
        "MiB": lambda record: add_leak(record, "resident_bytes", 10 << 20),
        "descriptors": lambda record: add_leak(record, "descriptor_count", 40),
        "MiB of files": lambda record: add_leak(record, "byte_count", 20 << 20),
        "files": lambda record: add_leak(record, "file_count", 100),
    },
}


def list_messages(check, record, message_type, **settings):
    messages = check(record, checks.Settings(**settings))
    return [message for message in messages if isinstance(message, message_type)]


@pytest.mark.parametrize("check", checks.CHECKS)
def test_check_passes_a_correct_record_and_no_empty_one(record, check):
    assert list_messages(check, record, (checks.Violation, checks.Untested)) == []
    assert list_messages(check, RunRecord(), (checks.Violation, checks.Untested))


@pytest.mark.parametrize("check, text", [(check, text) for check in checks.CHECKS for text in DEFECTS[check]])
def test_check_detects_a_defect(record, check, text):
    DEFECTS[check][text](record)
    assert any(text in message for message in list_messages(check, record, checks.Violation))


def test_only_excuses_silence_weakens_promise_5(record):
    get_values(record)["search"].update(task_time_ns=168e9)
    record.processes.append(make_process(3))
    record.processes[2].worker_count = 0
    record.processes[2].launcher_events[0] = make_event("start", 11)
    record.processes[2].node_events[1] = make_event("all_workers_busy", 13.5)
    join_message, efficiency_message = list_messages(checks.check_elasticity, record, checks.Violation)
    assert "busy after 2.500 s" in join_message and "84.0% of all granted time" in efficiency_message
    assert list_messages(checks.check_elasticity, record, checks.Violation, excuses_silence=True) == [
        join_message
    ]


@pytest.mark.parametrize("text", DEFECTS[checks.check_elasticity])
def test_excuses_silence_hides_no_other_defect(record, text):
    DEFECTS[checks.check_elasticity][text](record)
    messages = list_messages(checks.check_elasticity, record, checks.Violation, excuses_silence=True)
    assert any(text in message for message in messages)


def test_memory_with_a_map_in_the_result_is_untested(record):
    record.results[0]["result"]["map_size"] = 100
    memory_message, directory_message = list_messages(checks.check_resources, record, checks.Untested)
    assert "MiB: peak 10.0" in memory_message and "MiB of files: peak 1.0" in directory_message


def test_kill_of_all_nodes_starts_a_run_with_its_own_node_ids(record):
    record.processes.append(make_process(1))
    record.processes[2].launcher_events[0] = make_event("start", 51)
    record.results[0]["statistics"]["run_count"] = 2
    for check in checks.check_result, checks.check_fencing:
        record.outage_times = []
        assert list_messages(check, record, checks.Violation)
        record.outage_times = [50]
        assert not list_messages(check, record, checks.Violation)


def test_clock_tolerance_does_not_apply_within_one_client(record):
    add_operation(record, "read", "x", 6.01, 6.02, value=1)
    [message] = list_messages(checks.check_references, record, checks.Violation, clock_tolerance_s=0.05)
    assert "stale value" in message


@mark_known_issue("with the time of silent nodes, the efficiency is below 85%", is_deterministic=False)
def test_seeded_run_keeps_every_promise(cluster):
    directory = cluster.directory / "record"
    options = ["--bin-directory", BIN_DIRECTORY, "--duration-s", 50, "--random-seed", 1, directory]
    recorder = cluster.run_process(sys.executable, TOOL_DIRECTORY / "record_run.py", *options, timeout_s=240)
    recorder.assert_exit_code(0)
    assert (directory / "partitions.jsonl").exists() == is_network_supported()
    command = [sys.executable, TOOL_DIRECTORY / "check_run.py", "--excuse-silence", directory]
    checker = subprocess.run(command, capture_output=True, text=True)
    output = checker.stdout + checker.stderr
    assert checker.returncode == 0 and "6 of 6 checks passed" in checker.stdout, output
    command.remove("--excuse-silence")
    checker = subprocess.run(command, capture_output=True, text=True)
    # The option excuses nothing else, and all other checks have passed.
    output = checker.stdout + checker.stderr
    assert_promise(checker.returncode == 0, output, "5 of 6 checks passed" in checker.stdout)
