"""The section interfaces: each programming interface in each layout, with a small and a large input."""

import math
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from .comparison import Comparison, Figures, RunError, Variant
from .programs import CORE_COUNT, LAYOUTS, Programs


@dataclass
class Input:
    arguments: str
    expected: object
    work_seconds: float | None = None  # The sum of the task durations, if the arguments determine it.
    is_long: bool = False  # A sequential run takes minutes.


def make_synthetic_input(
    task_count: int, task_ns: int = 0, flags: str = "", long_seconds: float = 0
) -> Input:
    expected = {"index_sum": task_count * (task_count - 1) // 2 % 2**64}
    if "--key-count" in flags:
        expected["total_count"] = task_count
    work_seconds = task_count * task_ns / 1e9 + long_seconds
    return Input(f"--task-count {task_count} --task-ns {task_ns} {flags}", expected, work_seconds or None)


def make_mixed_input(long_task_count: int) -> Input:
    """Half of the time is in tasks of 1 µs, and half in tasks of 100 ms."""
    flags = "--long-task-period 100000 --long-task-ns 100000000"
    return make_synthetic_input(long_task_count * 100_000, 1000, flags, long_task_count * 0.1)


def make_tree_input(flags: str, task_count: int) -> Input:
    return Input(flags, {"task_count": task_count})


SYNTHETIC_INPUTS = {
    "tasks-10ns": [make_synthetic_input(count) for count in (10**8, 10**9)],
    "tasks-1us": [make_synthetic_input(count, 1000) for count in (2 * 10**6, 2 * 10**7)],
    "tasks-276us": [make_synthetic_input(count, 276_000) for count in (10**4, 10**5)],
    "tasks-1s": [make_synthetic_input(count, 10**9, "--child-count 16") for count in (17, 161)],
    "tasks-mixed": [make_mixed_input(count) for count in (20, 200)],
    "map-result": [make_synthetic_input(10 * keys, 0, f"--key-count {keys}") for keys in (10**5, 10**6)],
    "rounds": [make_synthetic_input(1000, 0, f"--round-count {count}") for count in (30, 300)],
}
WORKLOADS = {name: ("synthetic-search", inputs) for name, inputs in SYNTHETIC_INPUTS.items()} | {
    "strings-and-vectors": ("permutation-search", [Input(str(n), math.factorial(n)) for n in (10, 11)]),
    "task-bag": (
        "lifeline-uts",
        [make_tree_input("--tree T2L", 96793510), make_tree_input("--tree T1XL", 1635119272)],
    ),
    "enumeration": (
        "langford",
        [Input("12", {"sequence_count": 216288}), Input("15", {"sequence_count": 79619280}, is_long=True)],
    ),
    "branch-and-bound": ("golomb_ruler", [Input("11", {"optimum": 72}), Input("12", {"optimum": 85})]),
}


def measure_input(programs: Programs, program: str, layout: str, problem: Input) -> Figures:
    command = programs.get_search_command(program, layout, *problem.arguments.split())
    execution = programs.run_checked(command, problem.expected)
    figures = {"s": execution.seconds, "MiB": round(execution.peak_mebibytes)}
    if problem.work_seconds:
        figures["efficiency %"] = round(100 * problem.work_seconds / CORE_COUNT / execution.seconds, 1)
    return figures


def compare_layouts(programs: Programs, name: str, program: str, inputs: list[Input]) -> Comparison:
    variants = []
    for size_name, problem in zip(["large", "small"], reversed(inputs)):
        for layout in LAYOUTS + ([] if problem.work_seconds or problem.is_long else ["sequential"]):
            measure = partial(measure_input, programs, program, layout, problem)
            variants.append(Variant(f"{size_name} {layout}", measure))
    return Comparison(f"interfaces/{name}", variants)


def measure_decision(programs: Programs, layout: str, board_size: int) -> Figures:
    execution = programs.run_command(programs.get_search_command("queens_placement", layout, board_size))
    columns = execution.get_result()["witness"]
    for slope in (-1, 0, 1):
        if len({column + slope * row for row, column in enumerate(columns)}) != board_size:
            raise RunError(f"{columns} is not a placement of {board_size} queens")
    return {"s": execution.seconds, "CPU s": execution.cpu_seconds}


def measure_solution_stream(programs: Programs, layout: str, board_size: int, solution_count: int) -> Figures:
    with TemporaryDirectory() as directory:
        path = Path(directory) / "solutions.jsonl"
        command = programs.get_search_command("queens_solutions", layout, "--solutions", path, board_size)
        execution = programs.run_checked(command, solution_count)
        with path.open() as lines:
            line_count = sum(1 for _ in lines)
    if line_count != solution_count:
        raise RunError(f"expected {solution_count} lines of solutions, got {line_count}")
    return {"s": execution.seconds}


def measure_empty_job(programs: Programs, layout: str) -> Figures:
    command = programs.get_search_command("synthetic-search", layout, "--task-count", 1)
    execution = programs.run_checked(command, {"index_sum": 0})
    exit_seconds = execution.exit_unix_time - execution.get_statistics()["last_task_unix_time_ns"] / 1e9
    return {
        "ms": execution.seconds * 1e3,
        "start to first task": (execution.seconds - exit_seconds) * 1e3,
        "last task to exit": exit_seconds * 1e3,
    }


def make_comparisons(programs: Programs) -> list[Comparison]:
    comparisons = [compare_layouts(programs, name, *workload) for name, workload in WORKLOADS.items()]
    layouts = [*LAYOUTS, "sequential"]
    decisions = [
        Variant(f"{size} {layout}", partial(measure_decision, programs, layout, size))
        for size in (28, 22)
        for layout in layouts
    ]
    streams = [
        Variant(f"{size} {layout}", partial(measure_solution_stream, programs, layout, size, solution_count))
        for size, solution_count in ((14, 365596), (12, 14200))
        for layout in layouts
    ]
    empty_jobs = [Variant(layout, partial(measure_empty_job, programs, layout)) for layout in LAYOUTS]
    return comparisons + [
        Comparison("interfaces/decision", decisions),
        Comparison("interfaces/solution-stream", streams),
        Comparison("interfaces/one-task", empty_jobs),
    ]
