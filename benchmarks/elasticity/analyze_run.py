"""Prints the efficiency, the latencies and the time accounts of one run, measured from outside."""

from __future__ import annotations

import argparse
import json
import math
import sys
from collections import Counter
from pathlib import Path

from run_logs import NodeProcess, Record, RunLogs, read_run_logs

ACCOUNT_NAMES = ["joining", "waiting", "object_wait", "output_wait", "publishing", "leaving"]
NOTICE_SECONDS = 10.0


def summarize_values(values: list[float], scale: float = 1.0) -> Record:
    ordered = sorted(values)
    percentiles = {"p50": 0.5, "p99": 0.99, "max": 1.0} if ordered else {}
    return {"count": len(ordered)} | {
        name: round(ordered[math.ceil(len(ordered) * share) - 1] * scale, 1)
        for name, share in percentiles.items()
    }


def measure_delays(processes: list[NodeProcess], first_event: str, second_event: str) -> list[float]:
    pairs = [(process.get_time(first_event), process.get_time(second_event)) for process in processes]
    return [second - first for first, second in pairs if first is not None and second is not None]


def measure_efficiency(
    logs: RunLogs, statistics: Record, task_seconds: float, cores_per_node: float | None
) -> Record:
    granted_seconds = charged_seconds = worker_seconds = 0.0
    for process in logs.processes:
        start_time, exit_time = process.get_interval()
        leave_time = process.get_time("leave")
        charged_time = exit_time if leave_time is None else max(exit_time, leave_time + NOTICE_SECONDS)
        core_count = (cores_per_node or process.worker_count) if process.worker_count > 0 else 0
        granted_seconds += (exit_time - start_time) * core_count
        charged_seconds += (charged_time - start_time) * core_count
        worker_seconds += (exit_time - start_time) * process.worker_count
    useful_seconds = statistics["task_count"] * task_seconds
    efficiency = useful_seconds / granted_seconds
    loss = {name: statistics.get(f"{name}_worker_seconds", 0) / worker_seconds for name in ACCOUNT_NAMES}
    # Wall time inside tasks beyond their CPU time: the network thread, the kernel and the hypervisor.
    loss["preempted"] = statistics["busy_worker_seconds"] / worker_seconds - efficiency
    loss["repeated_and_exit"] = 1 - efficiency - sum(loss.values())
    return {
        "granted_core_seconds": round(granted_seconds, 1),
        "efficiency_percent": round(100 * efficiency, 2),
        "efficiency_with_whole_notice_percent": round(100 * useful_seconds / charged_seconds, 2),
        "loss_percent": {name: round(100 * share, 2) for name, share in loss.items()},
    }


def measure_latencies(logs: RunLogs, statistics: Record) -> Record:
    first_start_time = min(process.get_interval()[0] for process in logs.processes)
    initial = [process for process in logs.processes if process.get_interval()[0] < first_start_time + 1]
    joiners = [process for process in logs.processes if process.get_interval()[0] >= first_start_time + 1]
    done_times = [time for process in logs.processes for time in process.get_times("finished")]
    last_task_time = statistics["last_task_unix_time_ns"] / 1e9
    return {
        "initial_start_to_busy_ms": summarize_values(
            measure_delays(initial, "start", "all_workers_busy"), 1e3
        ),
        "joiner_start_to_member_ms": summarize_values(measure_delays(joiners, "start", "joined"), 1e3),
        "joiner_start_to_busy_ms": summarize_values(
            measure_delays(joiners, "start", "all_workers_busy"), 1e3
        ),
        "notice_to_exit_ms": summarize_values(measure_delays(logs.processes, "leave", "exit"), 1e3),
        "last_task_to_done_ms": round((min(done_times) - last_task_time) * 1e3, 1),
        "last_task_to_done_on_each_node_ms": summarize_values(
            [time - last_task_time for time in done_times], 1e3
        ),
    }


def count_events(logs: RunLogs) -> Record:
    processes = logs.processes
    names = Counter(
        event["event"] for process in processes for event in process.launcher_events + process.node_events
    )
    counters = [statistics for process in processes for statistics in process.get_statistics()]
    return {
        "events": {
            name: names[name] for name in ["start", "leave", "crash", "pause", "evicted", "fenced", "error"]
        },
        # A partition also fences nodes, and these logs do not show it.
        "fenced_without_pause_count": sum(
            len(p.get_times("fenced")) for p in processes if not p.get_times("pause")
        ),
        "killed_at_deadline_count": sum(1 for process in processes if process.get_times("kill")),
        "never_busy_count": sum(
            p.worker_count > 0 and not p.get_times("all_workers_busy") for p in processes
        ),
        **{
            name: summarize_values([entry[name] for entry in counters if name in entry])
            for name in ["steal_request_count", "peak_connection_count", "peak_resident_bytes"]
        },
    }


def analyze_run(logs: RunLogs, task_duration_us: float | None, cores_per_node: float | None) -> Record:
    """Raises ValueError unless every machine reports the same finished result."""
    answers = {json.dumps([result["state"], result["result"]]) for result in logs.results}
    if len(answers) != 1 or logs.results[0]["state"] != "finished":
        raise ValueError(f"expected one finished result, found {sorted(answers)}")
    statistics = logs.results[0]["statistics"]
    analysis = {"result": logs.results[0]["result"]}
    analysis |= {name: statistics[name] for name in ["elapsed_seconds", "task_count", "run_count", "epoch"]}
    if task_duration_us:
        analysis |= measure_efficiency(logs, statistics, task_duration_us / 1e6, cores_per_node)
    return analysis | measure_latencies(logs, statistics) | count_events(logs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="one directory of logs for each machine")
    parser.add_argument("--task-duration-us", type=float, help="as in the run; needed for the efficiency")
    parser.add_argument("--cores-per-node", type=float, help="default: the node's worker count")
    parser.add_argument(
        "--expect", type=json.loads, default={}, help="fields that the result must have, as JSON"
    )
    arguments = parser.parse_args()
    analysis = analyze_run(
        read_run_logs(arguments.directories), arguments.task_duration_us, arguments.cores_per_node
    )
    for name, value in analysis.items():
        print(f"{name}: {json.dumps(value)}")
    if not arguments.expect.items() <= analysis["result"].items():
        sys.exit(f"the result differs from {json.dumps(arguments.expect)}")


if __name__ == "__main__":
    main()
