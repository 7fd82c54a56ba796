"""Reads the record of one job, from one directory for each machine."""

from __future__ import annotations

import bisect
import json
import math
import sys
from dataclasses import dataclass, field
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "benchmarks/elasticity"))

from run_logs import NodeProcess, Record, find_process, read_json_lines, read_run_logs  # noqa: E402


@dataclass(slots=True)
class Operation:
    """A client's request, and its reply if one arrived. Times are Unix seconds."""

    kind: str
    name: str
    start_time: float
    end_time: float = math.inf
    value: int | None = None
    error: str | None = None


@dataclass
class Disruption:
    """A pause or a partition of one process."""

    process: NodeProcess
    kind: str
    start_time: float
    end_time: float

    def get_duration(self) -> float:
        return self.end_time - self.start_time


@dataclass
class RunRecord:
    processes: list[NodeProcess] = field(default_factory=list)
    results: list[Record] = field(default_factory=list)
    disruptions: list[Disruption] = field(default_factory=list)
    histories: list[list[Operation]] = field(default_factory=list)
    resource_samples: list[list[Record]] = field(default_factory=list)  # One list for each process.
    directory_samples: list[Record] = field(default_factory=list)
    outage_times: list[float] = field(default_factory=list)  # Of each kill of all nodes.

    def split_by_run(self) -> list[RunRecord]:
        """Return the processes and disruptions of each run. Each run has its own node ids and epochs."""
        runs = [RunRecord() for _ in range(len(self.outage_times) + 1)]
        for process in self.processes:
            runs[bisect.bisect(self.outage_times, process.get_interval()[0])].processes.append(process)
        for item in self.disruptions:
            runs[bisect.bisect(self.outage_times, item.process.get_interval()[0])].disruptions.append(item)
        return runs

    def get_done_time(self) -> float:
        """Return the time of the first event `finished`, or infinity."""
        return min((time for node in self.processes for time in node.get_times("finished")), default=math.inf)

    def get_silent_duration(self, end_time: float) -> float:
        """Return the time before `end_time` during which at least one disruption was active."""
        duration_s, covered_time = 0.0, -math.inf
        for item in sorted(self.disruptions, key=lambda item: item.start_time):
            duration_s += max(0.0, min(item.end_time, end_time) - max(item.start_time, covered_time))
            covered_time = max(covered_time, item.end_time)
        return duration_s


def read_history(path: Path) -> list[Operation]:
    """Read the output of record_client.py, which may be mixed with diagnostics."""
    operations: dict[int, Operation] = {}
    with path.open() as file:
        for message in (json.loads(line) for line in file if line[0] == "{" and line.endswith("\n")):
            time = message["unix_time_ns"] / 1e9
            if "op" in message:
                operations[message["id"]] = Operation(message["op"], sys.intern(message["name"]), time)
            else:
                operation = operations[message["id"]]
                if operation.end_time != math.inf:
                    raise ValueError(f"{path} has two replies with id {message['id']}")
                operation.end_time = time
                operation.value, operation.error = message.get("value"), message.get("error")
    return list(operations.values())


def read_disruptions(directory: Path, processes: list[NodeProcess]) -> list[Disruption]:
    disruptions = [
        Disruption(process, "pause", start_time, end_time)
        for process in processes
        for start_time, end_time in zip(
            process.get_times("pause"), [*process.get_times("resume"), process.get_interval()[1]]
        )
    ]
    for partition in read_json_lines(directory / "partitions.jsonl"):
        start_time, end_time = partition["start_unix_time_ns"] / 1e9, partition["unix_time_ns"] / 1e9
        for process in processes:
            first_time, last_time = process.get_interval()
            is_named = "pids" not in partition or process.get_pid() in partition["pids"]
            if is_named and first_time <= end_time and start_time <= last_time:
                disruptions.append(Disruption(process, partition["kind"], start_time, end_time))
    return disruptions


def read_run_record(directories: list[Path]) -> RunRecord:
    record = RunRecord()
    for directory in directories:
        logs = read_run_logs([directory])
        record.processes += logs.processes
        record.results += logs.results
        record.disruptions += read_disruptions(directory, logs.processes)
        record.histories += [read_history(path) for path in sorted(directory.glob("client-*"))]
        samples: dict[int, list[Record]] = {}
        for sample in read_json_lines(directory / "resources.jsonl"):
            samples.setdefault(id(find_process(logs.processes, sample)), []).append(sample)
        record.resource_samples += samples.values()
        record.directory_samples += read_json_lines(directory / "directory.jsonl")
        outages = read_json_lines(directory / "outages.jsonl")
        record.outage_times += [outage["unix_time_ns"] / 1e9 for outage in outages]
    return record
