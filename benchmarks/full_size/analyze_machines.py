"""Prints the phases, the division of the CPU time and the faults of each run, in seconds from its start.

Usage: analyze_machines.py DIRECTORY [RUN...]. DIRECTORY/nodeINDEX/logs.xz are the outputs of pack_logs.py.
"""

import json
import lzma
import sys
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Document = dict[str, Any]
Totals = defaultdict[str, float]

THREAD_COLUMNS = ["workers", "network_thread", "other_threads"]
RATE_COLUMNS = ["packets", "kilobytes", "disk_kilobytes"]
CPU_COLUMNS = ["idle", "iowait", "steal", "busy"]
COLUMNS = CPU_COLUMNS + THREAD_COLUMNS + RATE_COLUMNS
SAMPLE_INTERVAL_S = 0.5
MAX_INITIAL_START_S = 1.5
NODE_STATISTICS = [
    "peak_connection_count",
    "peak_resident_bytes",
    "steal_request_count",
    "network_thread_cpu_seconds",
    "longest_network_pause_seconds",
]


@dataclass
class NodeProcess:
    machine_index: int
    worker_count: int
    times: dict[str, float] = field(default_factory=dict)  # Of the first event with each name.
    events: list[Document] = field(default_factory=list)


def parse_samples(text: str) -> dict[float, list[int]]:
    tick, samples = 0, {}
    for index, line in enumerate(text.splitlines()):
        tick_count, *values = map(int, line.split())
        tick += tick_count
        if index > 0 and len(values) == len(COLUMNS):
            samples[tick * SAMPLE_INTERVAL_S] = values
    return samples


def read_machines(directory: Path) -> dict[int, Document]:
    machines = {}
    for path in directory.glob("node*/logs.xz"):
        machine = json.loads(lzma.decompress(path.read_bytes()))
        machine["samples"] = parse_samples(machine["samples"])
        machines[int(path.parent.name.removeprefix("node"))] = machine
    return dict(sorted(machines.items()))


def compute_quantiles(values: Iterable[float]) -> list[float]:
    """Return the median, the 90th and 99th percentiles and the maximum."""
    ordered = sorted(values)
    indices = [min(len(ordered) - 1, int(len(ordered) * share)) for share in (0.5, 0.9, 0.99, 1.0)]
    return [round(ordered[index], 2) for index in indices] if ordered else []


def read_processes(machines: dict[int, Document], name: str, start_time: float) -> list[NodeProcess]:
    processes: list[NodeProcess] = []
    for index, machine in machines.items():
        log = machine["runs"].get(name, {})
        by_pid = {}
        for event in log.get("processes", []):
            if event["event"] == "start":
                by_pid[event["pid"]] = NodeProcess(index, event["worker_count"])
            by_pid[event["pid"]].times.setdefault(event["event"], event["unix_time_ns"] / 1e9 - start_time)
        for event in log.get("events", []):
            by_pid[event["pid"]].times.setdefault(event["event"], event["unix_time_ms"] / 1e3 - start_time)
            by_pid[event["pid"]].events.append(event)
        processes += by_pid.values()
    return [process for process in processes if process.worker_count > 0]


def print_outcomes(logs: list[Document]) -> None:
    last_lines = Counter((log["output"].strip().splitlines() or ["none"])[-1][:80] for log in logs)
    print("outcomes", last_lines.most_common(4))
    results = [[log["result"][key] for key in ("state", "result", "error")] for log in logs if log["result"]]
    print("results", Counter(json.dumps(result)[:300] for result in results).most_common(3))
    counts = Counter(event["event"] for log in logs for event in log["processes"])
    for log in logs:
        counts.update(log["counts"])
    print("events", dict(counts))


def print_phases(processes: list[NodeProcess]) -> None:
    initial = [process for process in processes if process.times["start"] < MAX_INITIAL_START_S]
    joiners = [process for process in processes if process.times["start"] >= MAX_INITIAL_START_S]
    for label, group, first_event, last_event in [
        ("initial: joined", initial, "", "joined"),
        ("initial: busy", initial, "", "all_workers_busy"),
        ("joiners: start to joined", joiners, "start", "joined"),
        ("joiners: start to busy", joiners, "start", "all_workers_busy"),
        ("notice to exit", processes, "leave", "exit"),
        ("knows the result", processes, "", "finished"),
    ]:
        all_times = [{"": 0.0, **process.times} for process in group]
        delays = [
            times[last_event] - times[first_event]
            for times in all_times
            if first_event in times and last_event in times
        ]
        late_text = f"; {sum(delay > 2 for delay in delays)} over 2 s" if "busy" in label else ""
        print(f"{label} (50%, 90%, 99%, last): {compute_quantiles(delays)} of {len(delays)}{late_text}")
    print("never busy", sum("all_workers_busy" not in process.times for process in processes))
    fenced = [process for process in processes if "fenced" in process.times and "pause" not in process.times]
    fence_times = [(process.machine_index, round(process.times["fenced"], 1)) for process in fenced]
    print("fenced without a pause", fence_times[:20])


def print_accounts(statistics: Document, granted_s: float) -> None:
    print(
        f"elapsed {statistics['elapsed_seconds']:.2f}; tasks {statistics['task_count']};",
        f"runs {statistics['run_count']}; epoch {statistics['epoch']}; granted core seconds {granted_s:.0f};",
        f"at 276 us: {statistics['task_count'] * 276e-6 / granted_s:.1%} efficient",
    )
    shares = {
        name.removesuffix("_worker_seconds"): f"{value / statistics['granted_worker_seconds']:.1%}"
        for name, value in statistics.items()
        if name.endswith("_worker_seconds")
    }
    print("accounts", shares)


def add_samples(totals: Totals, machine: Document, begin_time: float, end_time: float) -> None:
    for time, values in machine["samples"].items():
        if begin_time < time - SAMPLE_INTERVAL_S / 2 <= end_time:
            totals["seconds"] += SAMPLE_INTERVAL_S
            for name, value in zip(COLUMNS, values):
                totals[name] += value


def format_cpu_shares(totals: Totals) -> str:
    tick_count = sum(totals[name] for name in CPU_COLUMNS) or 1
    totals["outside"] = totals["busy"] - sum(totals[name] for name in THREAD_COLUMNS)
    names = [*THREAD_COLUMNS, "outside", "steal", "iowait", "idle"]
    shares = " ".join(f"{name} {totals[name] / tick_count:.1%}" for name in names)
    rates = [f"{totals[name] / (totals['seconds'] or 1):.0f} {name}/s" for name in RATE_COLUMNS]
    return "; ".join([shares, *rates])


def print_cpu_shares(
    machines: dict[int, Document], processes: list[NodeProcess], start_time: float, end_s: float
) -> None:
    cluster_totals: Totals = defaultdict(float)
    machine_totals: defaultdict[int, Totals] = defaultdict(lambda: defaultdict(float))
    for process in processes:
        begin_time = start_time + process.times["start"]
        end_time = start_time + min(end_s, process.times.get("exit", end_s))
        for totals in (cluster_totals, machine_totals[process.machine_index]):
            add_samples(totals, machines[process.machine_index], begin_time, end_time)
    print(f"until {end_s} s:", format_cpu_shares(cluster_totals))
    for name in ["network_thread", "steal"]:
        for index in sorted(machine_totals, key=lambda index: -machine_totals[index][name])[:2]:
            print(f"  most {name}: machine {index}:", format_cpu_shares(machine_totals[index]))


def print_run(machines: dict[int, Document], run: Document, plan_time: float) -> None:
    name, start_time, time_limit_s = run["name"], plan_time + run["start_s"], run["time_limit_s"]
    logs = [machine["runs"][name] for machine in machines.values() if name in machine["runs"]]
    processes = read_processes(machines, name, start_time)
    print(f"\n=== {name}: {len(logs)} machines, {len(processes)} processes, limit {time_limit_s} s")
    print_outcomes(logs)
    print_phases(processes)
    events = [event for process in processes for event in process.events if "statistics" in event]
    last_task_times = compute_quantiles(
        event["statistics"]["last_task_unix_time_ns"] / 1e9 - start_time
        for event in events
        if event["event"] == "finished" and event["statistics"]["task_count"]
    )
    print("last task", last_task_times)
    for statistic in NODE_STATISTICS:
        print(statistic, compute_quantiles(event["statistics"][statistic] for event in events))
    if results := [log["result"] for log in logs if log["result"]]:
        durations = [node.times.get("exit", time_limit_s) - node.times["start"] for node in processes]
        print_accounts(results[0]["statistics"], sum(durations))
    print_cpu_shares(machines, processes, start_time, last_task_times[1] if last_task_times else time_limit_s)


def main() -> None:
    machines = read_machines(Path(sys.argv[1]))
    first_machine = next(iter(machines.values()))
    for run in tomllib.loads(first_machine["plan.toml"])["runs"]:
        if len(sys.argv) == 2 or run["name"] in sys.argv[2:]:
            print_run(machines, run, float(first_machine["start_time"]))


if __name__ == "__main__":
    main()
