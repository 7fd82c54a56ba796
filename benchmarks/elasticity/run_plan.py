"""Runs this machine's share of a plan: a list of jobs, each with its machines, start and time limit.

Every machine gets the same command, except for --machine-index. The machines need no shared file
system and exchange no commands. A plan is TOML, with one [[runs]] table for each job; see plans/.
"""

from __future__ import annotations

import argparse
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

LAUNCHER_LEAD_SECONDS = 1.0
FIRST_PORT = 7000
PORTS_PER_RUN = 64
MACHINES_PER_RACK = 50


@dataclass
class Client:
    """A command during a job. It may contain {bin}, {seed}, {token_file} and {scratch_directory}."""

    machine: int
    start_s: float
    command: list[str]


@dataclass
class Run:
    name: str
    start_s: float
    time_limit_s: float
    machine_count: int
    command: str  # A program and the arguments of its `run` subcommand. May contain {bin} and {rack}.
    first_machine: int = 0
    schedule: str = ""
    repeat_count: int = 1
    repeat_machine_offset: int = 0  # Repetitions use other machines at the same time, or else follow in time.
    clients: list[dict[str, object]] = field(default_factory=list)


def expand_repetitions(run: Run) -> list[Run]:
    time_offset_s = 0 if run.repeat_machine_offset else run.time_limit_s + LAUNCHER_LEAD_SECONDS
    return [
        replace(
            run,
            name=f"{run.name}-{index + 1}" if run.repeat_count > 1 else run.name,
            start_s=run.start_s + index * time_offset_s,
            first_machine=run.first_machine + index * run.repeat_machine_offset,
        )
        for index in range(run.repeat_count)
    ]


def run_command(command: list[str], start_time: float, end_time: float, output_path: Path) -> None:
    time.sleep(max(0.0, start_time - time.time()))
    with output_path.open("w") as output:
        try:
            process = subprocess.run(
                command, stdout=output, stderr=subprocess.STDOUT, timeout=end_time - time.time(), check=False
            )
            outcome = f"exit code {process.returncode}"
        except subprocess.TimeoutExpired:
            outcome = "killed at the time limit"
        print(outcome, file=output)


def submit_run(pool: ThreadPoolExecutor, run: Run, base_port: int, options: argparse.Namespace) -> None:
    machines = range(run.first_machine, run.first_machine + run.machine_count)
    hosts = [options.host_pattern.format(machine) for machine in machines]
    start_time = options.start_time + run.start_s
    end_time = start_time + run.time_limit_s
    directory = options.output_directory / run.name
    if options.machine_index in machines:
        directory.mkdir(parents=True, exist_ok=True)  # A second start resumes the job.
        (directory / "schedule").write_text(run.schedule)
        rack = options.machine_index // MACHINES_PER_RACK
        program, *arguments = run.command.format(rack=rack, bin=options.bin_directory).split()
        launcher_options = {
            "--hosts": ",".join(hosts),
            "--machine-index": options.machine_index - run.first_machine,
            "--base-port": base_port,
            "--start-time": start_time,
            "--token-file": options.token_file,
            "--job-dir": directory,
            "--schedule": directory / "schedule",
            "--event-log": directory / "events.jsonl",
        }
        command = [str(options.bin_directory / program), "run", *arguments]
        command += [str(word) for option in launcher_options.items() for word in option]
        pool.submit(run_command, command, start_time - LAUNCHER_LEAD_SECONDS, end_time, directory / "output")
    values = {
        "bin": options.bin_directory,
        "seed": f"{hosts[len(hosts) // 3]}:{base_port}",  # An initial node, and not the founder.
        "token_file": options.token_file,
    }
    for index, table in enumerate(run.clients):
        client = Client(**table)  # type: ignore[arg-type]
        if client.machine == options.machine_index:
            directory.mkdir(parents=True, exist_ok=True)
            scratch_directory = directory / f"scratch-{index}"
            scratch_directory.mkdir()
            command = [word.format(**values, scratch_directory=scratch_directory) for word in client.command]
            output_path = directory / f"client-{index}"
            pool.submit(run_command, command, start_time + client.start_s, end_time, output_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("--host-pattern", required=True, help="the host of machine {}, such as worker{}")
    parser.add_argument("--machine-index", type=int, required=True)
    parser.add_argument("--start-time", type=float, required=True, help="Unix time of the plan's second 0")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--runs", nargs="+", help="names of the runs to make, moved up to second 0")
    options = parser.parse_args()
    runs = [Run(**table) for table in tomllib.loads(options.plan.read_text())["runs"]]
    selected = [run for run in runs if options.runs is None or run.name in options.runs]
    options.start_time -= min(run.start_s for run in selected)
    with ThreadPoolExecutor(sum(run.repeat_count * (1 + len(run.clients)) for run in selected)) as pool:
        for run in selected:
            for repetition in expand_repetitions(run):
                submit_run(pool, repetition, FIRST_PORT + PORTS_PER_RUN * runs.index(run), options)


if __name__ == "__main__":
    main()
