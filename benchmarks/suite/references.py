"""The section references: the measurements of objects/measure_objects.py, which checks their answers."""

import json
import sys
from functools import partial
from pathlib import Path

from .comparison import Comparison, Figures, Variant
from .programs import Programs

SCRIPT_PATH = Path(__file__).parents[1] / "objects/measure_objects.py"
NAMES = ["local", "latency", "throughput", "bounds", "traffic", "relocation", "move_gibibyte", "move_million"]


def flatten_numbers(value: object, path: str = "") -> Figures:
    if isinstance(value, list):
        value = dict(zip(["median ns", "p99 ns", "max ns"], value, strict=True))
    if isinstance(value, dict):
        parts = [flatten_numbers(field, f"{path} {name}".strip()) for name, field in value.items()]
        return {name: number for part in parts for name, number in part.items()}
    return {path: value} if isinstance(value, (int, float)) else {}


def measure_references(programs: Programs, name: str) -> Figures:
    command = ["env", f"LIFELINE_BIN_DIR={programs.bin_directory}", sys.executable, SCRIPT_PATH]
    output = programs.run_command([*command, "--only", name, "--repeats", 1]).output
    return flatten_numbers(json.loads(output))


def make_comparisons(programs: Programs) -> list[Comparison]:
    return [
        Comparison(f"references/{name}", [Variant(name, partial(measure_references, programs, name))])
        for name in NAMES
    ]
