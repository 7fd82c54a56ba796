#!/usr/bin/env python3
"""Generate search programs from seeds, build them against an installed lifeline, and check every answer."""

import argparse
import json
import random
import shutil
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import skeleton_programs as skeletons
from declaration_programs import generate_declaration_program
from derived_programs import generate_derived_program
from features import HAZARDOUS_FEATURES
from ported_programs import generate_ported_program
from program import Program, find_difference
from task_programs import generate_task_program
from value_programs import generate_value_program

ProgramFactory = Callable[[random.Random, str | None], Program]
SAFE_FACTORIES: list[ProgramFactory] = [generate_task_program for _ in range(4)]
SAFE_FACTORIES += 2 * [skeletons.generate_branch_and_bound]
SAFE_FACTORIES += [skeletons.generate_enumeration, skeletons.generate_decision]
HAZARDOUS_FACTORIES: dict[str, ProgramFactory] = {
    **dict.fromkeys(HAZARDOUS_FEATURES, generate_task_program),
    skeletons.UNORDERED_CHILDREN: skeletons.generate_enumeration,
    skeletons.NARROWED_VALUE: skeletons.generate_branch_and_bound,
    skeletons.NAN_VALUE: skeletons.generate_branch_and_bound,
}
# A refusal counts only if its message has this text.
EXPECTED_CAUSES = {
    "DerivedVector": "adds fields to a container",
    "std::set<unsigned, RotatedOrder>": "comparator or hasher has state",
    "PointerHolder": "may hide a pointer",
    "a sum that overflows": "WrappingSum",
    "a fractional weight": "would be rounded",
    "a NaN among the values": "NaN",
    "a register as the bound": "rolled_back_update_read",
    "the previous value of update_min": "return no value",
    "a client in a task": "Client cannot be used in a task",
    skeletons.NARROWED_VALUE: "would be rounded",
    skeletons.NAN_VALUE: "NaN",
}
MODES = ("sequential", "faults", "repeated-task", "repeated-round")
# The sum of the tasks' sleeps under faults, with which a job outlasts most of its schedule.
TOTAL_SLEEP_US = 16_000_000
RUN_TIMEOUT_S = 120


def generate_program(seed: int) -> Program:
    """Every fourth seed has a hazard, and those take the hazards in turn."""
    generator = random.Random(seed)
    if seed % 4 != 3:
        return generator.choice(SAFE_FACTORIES)(generator, None)
    hazard = list(HAZARDOUS_FACTORIES)[seed // 4 % len(HAZARDOUS_FACTORIES)]
    return HAZARDOUS_FACTORIES[hazard](generator, hazard)


FAMILIES: dict[str, Callable[[int], Program]] = {
    "searches": generate_program,
    "values": lambda seed: generate_value_program(seed, has_padding=True),
    "unpadded-values": lambda seed: generate_value_program(seed, has_padding=False),
    "declarations": generate_declaration_program,
    "derived-data": generate_derived_program,
    "ported": generate_ported_program,
}


def configure_project(directory: Path, programs: dict[int, Program], prefix: Path) -> None:
    lines = ["cmake_minimum_required(VERSION 3.25)", "project(generated LANGUAGES CXX)"]
    lines += ["find_package(lifeline REQUIRED)", "link_libraries(lifeline::lifeline)"]
    shutil.copy(Path(__file__).parent / "support.hpp", directory)
    for seed, program in programs.items():
        (directory / f"seed_{seed}.cpp").write_text(program.source)
        optimization = random.Random(seed).choice(["-O0", "-O0", "-O2", "-Ofast"])
        lines += [f"add_executable(seed_{seed} seed_{seed}.cpp)"]
        lines += [f"target_compile_options(seed_{seed} PRIVATE {optimization})"]
    (directory / "CMakeLists.txt").write_text("\n".join(lines) + "\n")
    command = ["cmake", "-G", "Ninja", "-S", ".", "-B", "build", f"-DCMAKE_PREFIX_PATH={prefix}"]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)


def names_cause(program: Program, message: str) -> bool:
    cause = program.required_error or EXPECTED_CAUSES.get(program.hazard or "")
    return cause is not None and cause in message


def make_schedule(seed: int) -> str:
    generator = random.Random(seed)
    lines = [f"seed {seed}"]
    for start_ms in range(300, 3000, 900):
        removal = generator.choice(["crash 1 random", "crash 1 oldest", "leave 1 oldest", "leave 2 random"])
        lines += [f"{start_ms + generator.randrange(400)}ms {removal}", f"{start_ms + 450}ms join 2"]
    return "\n".join(lines) + "\n"


def run_program(executable: Path, seed: int, program: Program, mode: str, directory: Path) -> str:
    """Return "exact", "refused", or the description of a fault."""
    directory.mkdir(parents=True)
    if mode == "faults":
        (directory / "schedule.txt").write_text(make_schedule(seed))
        arguments = ["run", "--nodes=5", "--workers=2", "--job-dir=job", "--schedule=schedule.txt"]
        arguments += ["--crash-marker=crashed", f"--sleep-us={TOTAL_SLEEP_US // program.task_count}"]
    else:
        arguments = ["sequential", *([f"--roll-back={mode.split('-')[1]}"] if "-" in mode else [])]
    arguments += ["--json", *program.arguments, *(["--solutions=lines"] if program.accepts_solutions else [])]
    try:
        process = subprocess.run(
            [executable, *arguments],
            cwd=directory,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=RUN_TIMEOUT_S,
        )
    except subprocess.TimeoutExpired:
        return f"no end after {RUN_TIMEOUT_S} s"
    (directory / "stderr.txt").write_text(process.stderr)
    if program.required_start_error:
        is_refusal = process.returncode == 2 and program.required_start_error in process.stderr
        return "refused" if is_refusal else f"no refusal at the start: {process.stderr[-300:]}"
    if process.returncode != 0:
        is_refusal = process.returncode == 1 and names_cause(program, process.stderr)
        return "refused" if is_refusal else f"exit code {process.returncode}: {process.stderr[-300:]}"
    # A float would round the digits of a long double.
    if difference := find_difference(
        program.expected_result, json.loads(process.stdout, parse_float=Decimal)["result"]
    ):
        return difference
    if program.accepts_solutions:
        lines = [json.loads(line) for line in (directory / "lines").read_text().splitlines()]
        if not program.accepts_solutions(lines):
            return "the solution file is wrong"
    return "exact"


def count_removals(process_log: Path) -> int:
    """Return the number of crashes and leaves that the schedule executed before the job ended."""
    lines = process_log.read_text().splitlines() if process_log.exists() else []
    return sum(json.loads(line)["event"] in ("crash", "leave") for line in lines)


def check_program(
    directory: Path, seed: int, program: Program, modes: list[str]
) -> tuple[dict[str, str], int]:
    """Return the outcome of each mode, and the count of removed nodes. Keep the files of a wrong program."""
    executable = directory / "build" / f"seed_{seed}"
    if executable.exists() and program.required_error:
        return {"build": "the program compiles"}, 0
    if executable.exists():
        runs = directory / f"runs_{seed}"
        outcomes = {mode: run_program(executable, seed, program, mode, runs / mode) for mode in modes}
        removal_count = count_removals(runs / "faults/job/processes.jsonl")
        if set(outcomes.values()) <= {"exact", "refused"}:
            shutil.rmtree(runs)
            executable.unlink()
        return outcomes, removal_count
    log = (
        (directory / "build.log")
        .read_text()
        .split(f"FAILED: CMakeFiles/seed_{seed}.dir/")[-1]
        .split("FAILED: ")[0]
    )
    error = next((line for line in log.splitlines() if "error: " in line), log[:300])
    return {"build": "refused" if names_cause(program, error) else error}, 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for the sources and the logs")
    parser.add_argument("--prefix", type=Path, required=True, help="the prefix of `cmake --install`")
    parser.add_argument("--family", choices=list(FAMILIES), default="searches")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=8)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--jobs", type=int, default=4, help="concurrent compilers, and concurrent programs")
    options = parser.parse_args()
    directory = options.output_directory.resolve()
    directory.mkdir(parents=True)
    seeds = range(options.first_seed, options.first_seed + options.count)
    programs = {seed: FAMILIES[options.family](seed) for seed in seeds}
    configure_project(directory, programs, options.prefix.resolve())
    with open(directory / "build.log", "w") as log:
        subprocess.run(
            ["ninja", "-C", directory / "build", f"-j{options.jobs}", "-k0"], stdout=log, check=False
        )
    counts: Counter[str] = Counter()
    with ThreadPoolExecutor(options.jobs) as pool:
        all_outcomes = pool.map(
            lambda seed: check_program(directory, seed, programs[seed], options.modes), programs
        )
        for (seed, program), (outcomes, removal_count) in zip(programs.items(), all_outcomes):
            counts["removed"] += removal_count
            faults = {mode: text for mode, text in outcomes.items() if text not in ("exact", "refused")}
            verdict = "wrong" if faults else "refused" if "refused" in outcomes.values() else "exact"
            counts[verdict] += 1
            print(
                f"seed {seed}: {verdict}",
                f"({program.hazard})" if program.hazard else "",
                faults or "",
                flush=True,
            )
    print(f"{counts['exact']} exact, {counts['refused']} refused, {counts['wrong']} wrong")
    print(f"{counts['removed']} scheduled crashes and leaves")
    return 1 if counts["wrong"] else 0


if __name__ == "__main__":
    sys.exit(main())
