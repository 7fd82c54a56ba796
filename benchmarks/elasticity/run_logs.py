"""Reads what the launchers and nodes of one run recorded, on any number of machines."""

from __future__ import annotations

import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Record = dict[str, Any]


@dataclass
class NodeProcess:
    """One node process. Times are Unix seconds on its machine's clock."""

    worker_count: int
    launcher_events: list[Record] = field(default_factory=list)
    node_events: list[Record] = field(default_factory=list)

    def get_pid(self) -> int:
        return int(self.launcher_events[0]["pid"])

    def get_times(self, *names: str) -> list[float]:
        events = self.launcher_events + self.node_events
        return sorted(event["unix_time_ns"] / 1e9 for event in events if event["event"] in names)

    def get_time(self, *names: str) -> float | None:
        return next(iter(self.get_times(*names)), None)

    def get_interval(self) -> tuple[float, float]:
        """Returns the start time, and the time of the exit or else of the last record."""
        times = [event["unix_time_ns"] / 1e9 for event in self.launcher_events + self.node_events]
        return self.get_times("start")[0], self.get_time("exit") or max(times)

    def get_statistics(self) -> list[Record]:
        """Returns the final counters under each node id that the process had."""
        return [event["statistics"] for event in self.node_events if "statistics" in event]


@dataclass
class RunLogs:
    processes: list[NodeProcess]
    results: list[Record]


def read_json_lines(path: Path) -> list[Record]:
    lines = path.read_text().splitlines(keepends=True) if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


def find_process(processes: list[NodeProcess], record: Record) -> NodeProcess:
    """Returns the process that had the record's pid at the record's time. A long run reuses pids."""
    candidates = [process for process in processes if process.launcher_events[0]["pid"] == record["pid"]]
    for process in candidates[:-1]:
        if record["unix_time_ns"] <= process.launcher_events[-1]["unix_time_ns"]:
            return process
    return candidates[-1]


def read_run_logs(directories: list[Path]) -> RunLogs:
    """Each directory holds one machine's processes.jsonl, events.jsonl and result.json."""
    logs = RunLogs(processes=[], results=[])
    for directory in directories:
        first_index = len(logs.processes)
        by_pid: dict[int, NodeProcess] = {}
        for event in read_json_lines(directory / "processes.jsonl"):
            if event["event"] == "start":
                by_pid[event["pid"]] = NodeProcess(event["worker_count"])
                logs.processes.append(by_pid[event["pid"]])
            by_pid[event["pid"]].launcher_events.append(event)
        for event in read_json_lines(directory / "events.jsonl"):
            find_process(logs.processes[first_index:], event).node_events.append(event)
        logs.results += read_json_lines(directory / "result.json")
    return logs
