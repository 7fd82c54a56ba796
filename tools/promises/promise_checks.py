"""One check for each promise of docs/guarantees.md. Each yields figures, and a Violation for each failure.

A check that had nothing to examine yields Untested, so that an empty record does not pass.
"""

from __future__ import annotations

import bisect
import collections
import itertools
import math
import re
import statistics
from collections.abc import Iterator
from dataclasses import dataclass

from run_record import Operation, RunRecord

ACCUMULATOR_COUNT = 64
CLAIM_STRIDE = 256
TASKS_PER_SPAWNED_KEY = 48
MAX_SPAWNED_KEY_COUNT = 32768
MIN_SOLUTION_STRIDE = 2048
MAX_SOLUTION_COUNT = 1024
COST_MULTIPLIER = 2_654_435_761

DONE_LIMIT_S = 5.0
WORK_LIMIT_S = 2.0
MIN_EFFICIENCY = 0.85
MAX_OPERATION_WAIT_S = 15.0
MAX_RESIDENT_MIB = 64
MAX_RESIDENT_GROWTH_MIB = 4
MAX_DESCRIPTOR_GROWTH = 16
MAX_DIRECTORY_GROWTH_MIB = 8
MAX_FILE_COUNT_GROWTH = 40
MIN_SAMPLE_COUNT = 40  # A quarter of them outlasts a partition, during which a node dials more peers.


class Violation(str):
    pass


class Untested(str):
    pass


@dataclass
class Settings:
    lease_s: float = 2.0
    clock_tolerance_s: float = 0.0
    excuses_silence: bool = False  # Weakens promise 5: the granted time of silent nodes is not counted.


def compute_index_sums(task_count: int, modulus: int) -> list[int]:
    """Return the sum of the task indices for each residue that occurs."""
    residues = (range(index, task_count, modulus) for index in range(min(modulus, task_count)))
    return [len(part) * (part[0] + part[-1]) // 2 for part in residues]


def compute_square_sum(last: int) -> int:
    """Return the sum of the squares up to that of `last`, modulo 2^64."""
    return last * (last + 1) * (2 * last + 1) // 6 % 2**64


def compute_expected_values(task_count: int, key_count: int, map_size: int) -> dict[str, object]:
    """Return the exact result of promise_search.cpp."""
    claim_count = min(key_count, -(-task_count // CLAIM_STRIDE))
    spawned_key_count = min(MAX_SPAWNED_KEY_COUNT, -(-task_count // TASKS_PER_SPAWNED_KEY))
    accumulators = compute_index_sums(task_count, ACCUMULATOR_COUNT)
    return {
        "task_count": task_count,
        "square_sum": compute_square_sum(task_count - 1),
        "unique_square_sum": compute_square_sum(spawned_key_count),
        "cheapest_square_sum": compute_square_sum(spawned_key_count),
        "claim_count": claim_count,
        "claimed_key_sum": claim_count * (claim_count - 1) // 2,
        "solution_count": -(-task_count // max(MIN_SOLUTION_STRIDE, task_count // MAX_SOLUTION_COUNT)),
        "stale_read_count": 0,
        "accumulators": accumulators + [0] * (ACCUMULATOR_COUNT - len(accumulators)),
        "index_sums": {str(key): value for key, value in enumerate(compute_index_sums(task_count, map_size))},
        "optimum": 0,
        "witness": -(task_count // 2) * pow(COST_MULTIPLIER, -1, task_count) % task_count,
    }


def check_result(record: RunRecord, settings: Settings) -> Iterator[str]:
    """1. The result is exact, and only a kill of all nodes needed a restart."""
    if not record.results or any(document["state"] != "finished" for document in record.results):
        yield Violation(f"the job did not finish; result documents: {record.results[:1]}")
        return
    report = record.results[0]["result"]
    if any(document["result"] != report for document in record.results):
        yield Violation("the machines report different results")
    values = {**report["values"], **report["values"]["search"]}
    parameters = report["expected_task_count"], report["key_count"], report["map_size"]
    for name, expected in compute_expected_values(*parameters).items():
        if values[name] != expected:
            yield Violation(f"{name} is {values[name]!s:.1000}, expected {expected!s:.1000}")
    if (run_count := record.results[0]["statistics"]["run_count"]) != len(record.outage_times) + 1:
        yield Violation(f"run_count is {run_count}, expected {len(record.outage_times) + 1}")
    counts = collections.Counter(item["event"] for node in record.processes for item in node.launcher_events)
    partition_count = sum(disruption.kind != "pause" for disruption in record.disruptions)
    yield (
        f"{values['task_count']} tasks, {len(values['index_sums'])} map entries; "
        f"nodes: {counts['start']} started, {counts['leave']} told to leave, {counts['crash']} killed, "
        f"{counts['pause']} paused, {partition_count} partitioned"
    )


def check_termination(record: RunRecord, settings: Settings) -> Iterator[str]:
    """2. Done comes after the last task and within 5 s of it, and every node exits with code 0."""
    if not record.results or not (report := record.results[0]["result"]):
        yield Violation("the job did not report done")
        return
    values = report["values"]
    delays_s = {
        "round 0": (values["search_end_unix_time_ns"] - values["search"]["last_task_unix_time_ns"]) / 1e9,
        "the job": record.get_done_time() - report["final_task_unix_time_ns"] / 1e9,
    }
    for name, delay_s in delays_s.items():
        message = f"{name} ended {delay_s:.3f} s after its last task"
        yield message if -settings.clock_tolerance_s <= delay_s <= DONE_LIMIT_S else Violation(message)
    for node in record.processes:
        exits = [event for event in node.launcher_events if event["event"] == "exit"]
        if not node.get_times("crash") and [event.get("exit_code") for event in exits] != [0]:
            yield Violation(f"pid {node.get_pid()} did not exit with code 0: {exits}")


def list_answers(operations: list[Operation]) -> list[tuple[Operation, int, int]]:
    """Return each answered operation with the counter's value before and after it, in order of reply."""
    return [
        (item, item.value, item.value + (item.kind == "fetch_add"))
        for item in sorted(operations, key=lambda item: item.end_time)
        if item.value is not None
    ]


def check_freshness(operations: list[Operation], tolerance_s: float) -> Iterator[str]:
    """Check that each operation on one counter sees all that were answered `tolerance_s` before its start."""
    answers = list_answers(operations)
    end_times = [item.end_time for item, _, _ in answers]
    lower_bounds: list[int] = list(itertools.accumulate([0, *(value for _, _, value in answers)], max))
    for item, value, _ in answers:
        lower_bound = lower_bounds[bisect.bisect_left(end_times, item.start_time - tolerance_s)]
        if value < lower_bound:
            yield Violation(f"stale value: {item} started after the counter had reached {lower_bound}")


def check_increments(operations: list[Operation], tolerance_s: float) -> Iterator[str]:
    """Check that each increment of one counter applied once. One without a value may not have happened."""
    increments = [item for item in operations if item.kind == "fetch_add"]
    increment_times = sorted(item.start_time for item in increments)
    incremented_values = set()
    for item, value, new_value in list_answers(operations):
        if new_value > bisect.bisect_right(increment_times, item.end_time + tolerance_s):
            yield Violation(f"repeated increment: the value of {item} exceeds the increments sent so far")
        if item.kind == "fetch_add":
            if value in incremented_values:
                yield Violation(f"lost increment: {item} is the second to return this value")
            incremented_values.add(value)
    # Each value that no increment returned needs an unanswered increment that was sent early enough.
    unanswered_times = sorted(item.start_time for item in increments if item.value is None)
    answers = sorted(list_answers(increments), key=lambda answer: answer[1])
    for rank, (item, value, _) in enumerate(answers):
        if value - rank > bisect.bisect_right(unanswered_times, item.end_time + tolerance_s):
            yield Violation(f"skipped value: only {rank} increments returned less than {item}")
            return


def check_references(record: RunRecord, settings: Settings) -> Iterator[str]:
    """3. No client sees a stale or lost value, and each gets answers until the job ends."""
    last_time = record.get_done_time() - DONE_LIMIT_S
    counters: dict[str, list[Operation]] = collections.defaultdict(list)
    longest_wait_s = 0.0
    for index, history in enumerate(record.histories):
        if not any(item.value is not None and item.end_time > last_time - DONE_LIMIT_S for item in history):
            yield Violation(f"client {index} got no value in the last {2 * DONE_LIMIT_S} s of the job")
        own_counters = collections.defaultdict(list)
        for item in history:
            if item.kind == "create" and item.error in (None, "already_exists"):
                continue
            own_counters[item.name].append(item)
            if item.end_time < last_time and item.value is None:
                yield Violation(f"client {index} got no value: {item}")
            longest_wait_s = max(longest_wait_s, min(item.end_time, last_time) - item.start_time)
        for name, operations in own_counters.items():
            counters[name] += operations
            if settings.clock_tolerance_s > 0:  # One client has one clock.
                yield from check_freshness(operations, 0)
    for operations in counters.values():
        yield from check_freshness(operations, settings.clock_tolerance_s)
        yield from check_increments(operations, settings.clock_tolerance_s)
    message = f"{sum(map(len, counters.values()))} operations; longest wait {longest_wait_s:.3f} s"
    if longest_wait_s > MAX_OPERATION_WAIT_S:
        yield Violation(message)
    else:
        yield message if counters else Untested("no client history")


def check_fencing(record: RunRecord, settings: Settings) -> Iterator[str]:
    """4. A node that is silent past its lease is fenced, its id is dead, and no other node is evicted."""
    for run in record.split_by_run():
        yield from check_fencing_of_run(run, settings)


def check_fencing_of_run(record: RunRecord, settings: Settings) -> Iterator[str]:
    events = [(node, event) for node in record.processes for event in node.node_events]
    joins = [(event["node_id"], node) for node, event in events if event["event"] == "joined"]
    owners = dict(joins)
    if len(owners) != len(joins):
        yield Violation("a node id was admitted twice")
    grace_s = 2 * settings.lease_s
    eviction_times = {}
    for _, event in events:
        if event["event"] == "evicted" and (match := re.match(r"node (\d+)", event["detail"])):
            eviction_times[int(match[1])] = event["epoch"], event["unix_time_ns"] / 1e9
        elif event["event"] == "fenced":  # The coordinator may have been killed before it wrote its event.
            eviction_times.setdefault(event["node_id"], (math.inf, event["unix_time_ns"] / 1e9))
    for node, event in events:
        epoch, _ = eviction_times.get(event["node_id"], (math.inf, 0))
        if event["event"] in ("view_changed", "snapshot_saved", "first_task") and event["epoch"] > epoch:
            yield Violation(f"pid {node.get_pid()} acted under an id that epoch {epoch} evicted: {event}")
    for node_id, (_, time) in eviction_times.items():
        if (owner := owners.get(node_id)) and not owner.get_times("crash", "kill"):
            disruptions = (item for item in record.disruptions if item.process is owner)
            if not any(0 <= time - item.start_time <= item.get_duration() + grace_s for item in disruptions):
                yield Violation(f"healthy node {node_id}, pid {owner.get_pid()}, was evicted at {time:.3f}")
    fenced_count = 0
    for item in record.disruptions:
        deadline = item.start_time + grace_s
        earlier_joins = [
            event["node_id"]
            for event in item.process.node_events
            if event["event"] == "joined" and event["unix_time_ns"] / 1e9 < item.start_time
        ]
        is_member = earlier_joins and (item.process.get_time("leave", "crash") or math.inf) > deadline
        if is_member and item.kind != "broken_link" and deadline < min(item.end_time, record.get_done_time()):
            fenced_count += 1
            if eviction_times.get(earlier_joins[-1], (0, math.inf))[1] > deadline:
                yield Violation(f"silent node {earlier_joins[-1]} was a member at {deadline:.3f}")
    rejected_count = sum(
        counters["rejected_message_count"] for node in record.processes for counters in node.get_statistics()
    )
    message = f"{fenced_count} nodes silent for two leases; {len(eviction_times)} evictions"
    message += f"; {rejected_count} messages rejected"
    yield message if fenced_count and rejected_count else Untested(message)


def check_join_delays(record: RunRecord, search_end_time: float) -> Iterator[str]:
    delays_s = []
    excused_count = 0
    disruptions = sorted(record.disruptions, key=lambda item: item.start_time)
    for node in record.processes:
        start_time = node.get_interval()[0]
        # A joiner that is itself silenced cannot proceed.
        ready_time = start_time
        for item in disruptions:
            if item.process is node and item.start_time < ready_time + WORK_LIMIT_S:
                ready_time = max(ready_time, item.end_time)
        busy_time = node.get_time("all_workers_busy") or math.inf
        end_time = min(busy_time, node.get_time("leave", "crash") or math.inf, search_end_time - DONE_LIMIT_S)
        if end_time > ready_time + WORK_LIMIT_S:
            yield Violation(f"pid {node.get_pid()} had all workers busy after {busy_time - start_time:.3f} s")
        elif end_time > start_time + WORK_LIMIT_S:
            excused_count += 1
        if busy_time != math.inf:
            delays_s.append(busy_time - start_time)
    if delays_s:
        yield (
            f"all workers busy after: median {statistics.median(delays_s):.3f} s, max {max(delays_s):.3f} s; "
            f"{excused_count} of {len(record.processes)} nodes exceeded {WORK_LIMIT_S} s while silenced"
        )


def check_elasticity(record: RunRecord, settings: Settings) -> Iterator[str]:
    """5. Every worker of a new node has work within 2 s, and the efficiency is at least 85%."""
    if not record.results or not (report := record.results[0]["result"]):
        yield Untested("no result")
        return
    search = report["values"]["search"]
    search_end_time = search["last_task_unix_time_ns"] / 1e9
    yield from check_join_delays(record, search_end_time)
    granted_s = 0.0
    for node in record.processes:
        start_time, end_time = node.get_interval()
        granted_s += node.worker_count * max(0.0, min(end_time, search_end_time) - start_time)
    # No static run exceeds 100%, so this is a lower bound of the ratio to one.
    task_s = search["task_time_ns"] / 1e9
    job_start_time = min(node.get_interval()[0] for node in record.processes)
    duration_s = search_end_time - job_start_time
    message = (
        f"efficiency {task_s / granted_s:.1%} of all granted time; "
        f"some node was silent for {record.get_silent_duration(search_end_time):.1f} of {duration_s:.1f} s"
    )
    yield message if settings.excuses_silence or task_s / granted_s >= MIN_EFFICIENCY else Violation(message)
    for item in record.disruptions:
        end_time = min(item.end_time, item.process.get_interval()[1], search_end_time)
        if item.kind != "broken_link":
            granted_s -= item.process.worker_count * max(0.0, end_time - item.start_time)
    message = f"efficiency {task_s / granted_s:.1%} on the nodes that were not paused or partitioned"
    yield message if task_s / granted_s >= MIN_EFFICIENCY else Violation(message)


def check_resources(record: RunRecord, settings: Settings) -> Iterator[str]:
    """Memory, descriptors and the job directory are flat: minima of the last and second quarters."""
    series = [samples for samples in record.resource_samples if len(samples) >= MIN_SAMPLE_COUNT]
    if not series:
        yield Untested(f"no process has {MIN_SAMPLE_COUNT} samples")
        return
    finished_results = [document for document in record.results if document["result"]]
    directory_series = [record.directory_samples]
    for all_samples, name, divisor, unit, growth_limit, limit in [
        (series, "resident_bytes", 2**20, "MiB", MAX_RESIDENT_GROWTH_MIB, MAX_RESIDENT_MIB),
        (series, "descriptor_count", 1, "descriptors", MAX_DESCRIPTOR_GROWTH, math.inf),
        (directory_series, "byte_count", 2**20, "MiB of files", MAX_DIRECTORY_GROWTH_MIB, math.inf),
        (directory_series, "file_count", 1, "files", MAX_FILE_COUNT_GROWTH, math.inf),
    ]:
        growth = peak = -math.inf
        for samples in all_samples:
            values = [sample[name] / divisor for sample in samples]
            count = len(values) // 4
            growth = max(growth, min(values[-count:]) - min(values[count:][:count]))
            peak = max(peak, *values)
        sample_count = max(map(len, all_samples))
        message = f"{unit}: peak {peak:.1f}, largest growth {growth:.1f}, in up to {sample_count} samples"
        if unit.startswith("MiB") and any(result["result"]["map_size"] for result in finished_results):
            yield Untested(f"{message}, including the map in the result")
        else:
            yield message if growth <= growth_limit and peak <= limit else Violation(message)


CHECKS = [check_result, check_termination, check_references, check_fencing, check_elasticity, check_resources]
