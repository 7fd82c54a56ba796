"""Checks what the clients of campaign-search have sent and received against promises 1 and 3."""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass, replace

JOB_UNIT = 1 << 32
LEAF_COUNT = 128
SHARED_OBJECT_COUNT = 4
TASK_LIMIT, CLIENT_LIMIT = 3, 100
LIMIT_SEQUENCE = [1000, TASK_LIMIT, CLIENT_LIMIT]
UNKNOWN_OUTCOMES = ("job_ended", "unreachable", "unknown_session")
INCREMENTS = ("fetch_add", "padded_increment", "add", "erase")
TASK_OWNER = 1


@dataclass
class Call:
    operation: str
    name: str
    first: int = 0
    second: int = 0
    client_index: int = 0
    sequence_number: int = 0
    start_time: float = 0
    end_time: float = math.inf
    result: int | None = None
    error: str | None = None

    def is_outcome_unknown(self):
        return self.error in UNKNOWN_OUTCOMES


def list_successful_calls(calls):
    return [call for call in calls if call.error is None]


def check_monotonic(observations):
    """Each element is (call, value before it or None, least value after it), in the order of sending."""
    ordered = sorted(observations, key=lambda observation: observation[0].end_time)
    end_times, maxima = [], [(-math.inf, None)]
    for call, _, value_after in ordered:
        end_times.append(call.end_time)
        maxima.append(max(maxima[-1], (value_after, call), key=lambda pair: pair[0]))
    client_maxima = defaultdict(lambda: maxima[0])
    for call, value_before, value_after in observations:
        own_maximum = client_maxima[call.client_index]
        for value, earlier_call in (maxima[bisect.bisect_left(end_times, call.start_time)], own_maximum):
            assert value_before is None or value_before >= value, f"{call} takes back {earlier_call}"
        client_maxima[call.client_index] = max(own_maximum, (value_after, call), key=lambda pair: pair[0])


def check_counter(calls):
    """Clients add 1, and the job adds JOB_UNIT."""
    increments = [call for call in calls if call.operation in INCREMENTS]
    start_times = sorted(call.start_time for call in increments if call.error in (None, *UNKNOWN_OUTCOMES))
    end_times = sorted(call.end_time for call in list_successful_calls(increments))
    observers = [call for call in list_successful_calls(calls) if call.operation != "add"]
    for call in observers:
        minimum = bisect.bisect_left(end_times, call.start_time)
        maximum = bisect.bisect_right(start_times, call.end_time) - (call.operation in INCREMENTS)
        assert minimum <= call.result % JOB_UNIT <= maximum, f"{call} needs {minimum} to {maximum} increments"
    counts = [call.result % JOB_UNIT for call in observers if call.operation in INCREMENTS]
    assert len(set(counts)) == len(counts), f"two increments of {calls[0].name} returned the same count"
    check_monotonic([(call, call.result // JOB_UNIT, call.result // JOB_UNIT) for call in observers])
    shares = [(call, call.result % JOB_UNIT) for call in observers]
    check_monotonic([(call, share, share + (call.operation in INCREMENTS)) for call, share in shares])


def check_destroyed_counter(calls):
    """Clients use it only after its creation, so `not_found` means that set-up code has destroyed it."""
    check_counter(calls)
    answered_calls = [call for call in calls if not call.is_outcome_unknown()]
    check_monotonic([(call, bool(call.error), bool(call.error)) for call in answered_calls])


def check_maximum(calls):
    observations = []
    for call in list_successful_calls(calls):
        value_before = None if call.operation == "update_record" else call.result
        operands = [call.first] if call.operation.startswith("update") else []
        observations.append((call, value_before, max(operands + [value_before] * (value_before is not None))))
    check_monotonic(observations)


def check_limit(calls):
    """Set-up code creates it, a task lowers it, and only then a client raises it."""
    observations, exchanges = [], []
    for call in list_successful_calls(calls):
        index = LIMIT_SEQUENCE.index(call.result)
        is_exchanged = call.operation == "compare_exchange" and call.result == TASK_LIMIT
        exchanges += [call] * is_exchanged
        observations.append((call, index, index + is_exchanged))
    assert len(exchanges) <= 1, f"a repeated task has undone one of {exchanges}"
    check_monotonic(observations)


def check_set(calls):
    """One task inserts each item, and the final calls erase all of them."""
    check_counter([replace(call, result=call.result and call.result % JOB_UNIT) for call in calls])
    for item in {call.first for call in calls}:
        item_calls = [call for call in calls if call.first == item]
        removals = [call for call in list_successful_calls(item_calls) if call.result >= JOB_UNIT]
        minimum = 0 if any(call.is_outcome_unknown() for call in item_calls) else 1
        assert minimum <= len(removals) <= 1, f"item {item} was not erased exactly once: {removals}"


def check_table_entry(calls):
    calls = list_successful_calls(calls)
    assert len({call.result for call in calls} - {-1}) <= 1, f"an entry has changed: {calls}"
    check_monotonic([(call, call.result != -1, call.result != -1) for call in calls])


def check_claim(calls):
    calls = list_successful_calls(calls)
    owners = {call.second for call in calls if call.result}
    assert len(owners) <= 1, f"a key has two owners: {calls}"
    assert all(call.result for call in calls if call.second in owners), f"an owner has lost its key: {calls}"


def apply_call(call, value):
    """Return the reply and the new value of a register, which is None before its creation."""
    if call.operation == "create":
        return 0, call.first if value is None else value
    if value is None:
        return "not_found", None
    new_values = {
        "read": value,
        "write": call.first,
        "fetch_add": value + call.first,
        "update_min": min(value, call.first),
        "update_max": max(value, call.first),
        "compare_exchange": call.second if value == call.first else value,
    }
    return 0 if call.operation == "write" else value, new_values[call.operation]


def check_private_register(calls):
    """One client at a time uses it."""
    values = {None}
    for index, call in enumerate(calls):
        outcomes = [apply_call(call, value) for value in values]
        if call.is_outcome_unknown():
            values |= {value for _, value in outcomes}
        elif call.error != "unknown_node":
            new_values = {value for reply, value in outcomes if reply == (call.error or call.result)}
            assert new_values, f"{call} fits none of {values}, after {calls[max(0, index - 3):index]}"
            values = new_values


# By the first component of a name: the check, and the errors that it expects.
OBJECT_CHECKS = {
    **dict.fromkeys(["counter", "total", "late", "reset", "blob"], (check_counter, ())),
    **dict.fromkeys(["peak", "best", "round", "sink", "idle", "claim_count"], (check_maximum, ())),
    **dict.fromkeys(["source", "gate"], (lambda calls: None, ())),  # See check_totals().
    "scratch": (check_destroyed_counter, ("not_found",)),
    "limit": (check_limit, ()),
    "set": (check_set, ()),
    "entries": (check_table_entry, ()),
    "claims": (check_claim, ()),
    "private": (check_private_register, ("not_found", "unknown_node")),
}


def group_calls(calls):
    """Return the calls by name and, for a table, by key."""
    groups = defaultdict(list)
    for call in sorted(calls, key=lambda call: (call.start_time, call.sequence_number)):
        has_key = call.name.split("/")[0] in ("entries", "claims")
        groups[call.name, call.first if has_key else None].append(call)
    return groups


def list_violations(groups):
    violations = []
    for (name, _), calls in groups.items():
        check, expected_errors = OBJECT_CHECKS[name.split("/")[0]]
        try:
            for call in calls:
                assert call.error in (None, *expected_errors, *UNKNOWN_OUTCOMES), f"{call} has failed"
            check(calls)
        except AssertionError as error:
            violations.append(str(error)[:2000])
    return violations


def check_totals(groups, report):
    """The last call on each object is a read after the last round."""

    def get_final_value(name, key=None):
        return groups[name, key][-1].result

    leaves = range(report["round_count"] * LEAF_COUNT)
    for index in range(SHARED_OBJECT_COUNT):
        assert get_final_value(f"counter/{index}") // JOB_UNIT == report["round_count"]
        assert get_final_value(f"total/{index}") // JOB_UNIT == len(leaves) // SHARED_OBJECT_COUNT
    assert sum(get_final_value("entries", leaf) for leaf in leaves) == report["value_sum"]
    assert sum(get_final_value("claims", leaf) for leaf in leaves) == get_final_value("claim_count")
    assert {get_final_value(f"limit/{leaf}") for leaf in leaves} <= {TASK_LIMIT, CLIENT_LIMIT}
    deposits = [call for call in groups["source", None] if call.operation == "fetch_add"]
    balance = get_final_value("source") + get_final_value("sink")
    assert len(list_successful_calls(deposits)) <= balance <= len(deposits)
