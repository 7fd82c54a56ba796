"""Runs the variants of one comparison alternately, and prints their figures."""

import os
from collections.abc import Callable
from dataclasses import dataclass
from statistics import median

Figures = dict[str, float]
Measurement = Callable[[], Figures]


class RunError(Exception):
    """A program failed, exceeded the timeout or gave a wrong answer."""


@dataclass
class Variant:
    name: str
    measure: Measurement


@dataclass
class Comparison:
    name: str
    variants: list[Variant]
    make_peer: Callable[[list[str]], Measurement] | None = None  # Takes the command of an external peer.
    cpu_count: int | None = None  # If it differs from CORE_COUNT.


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 1000 else f"{value:.4g}" if value >= 10 else f"{value:.3g}"


def format_values(values: list[float]) -> str:
    return f"{format_number(median(values))} ({format_number(min(values))}-{format_number(max(values))})"


def print_table(samples: dict[str, list[Figures]]) -> None:
    units = list(dict.fromkeys(unit for runs in samples.values() for unit in runs[0]))
    name_width = max(map(len, samples))
    print(f"  {'':{name_width}} ratio | {' | '.join(units)}")
    medians = [median(run[units[0]] for run in runs) for runs in samples.values()]
    for (name, runs), value in zip(samples.items(), medians):
        cells = [format_values([run[unit] for run in runs]) if unit in runs[0] else "-" for unit in units]
        print(f"  {name:{name_width}} {value / medians[0]:.3f} | {' | '.join(cells)}", flush=True)


def print_figures(samples: dict[str, list[Figures]]) -> None:
    for name, runs in samples.items():
        for unit in runs[0]:
            print(f"  {name}, {unit}: {format_values([run[unit] for run in runs])}", flush=True)


def run_comparison(comparison: Comparison, repeat_count: int) -> bool:
    """Returns False if a run failed. A variant that failed is not repeated and gets no figures."""
    samples: dict[str, list[Figures]] = {variant.name: [] for variant in comparison.variants}
    errors: dict[str, RunError] = {}
    initial_load = os.getloadavg()[0]
    for _ in range(repeat_count):
        for variant in comparison.variants:
            try:
                if variant.name not in errors:
                    samples[variant.name].append(variant.measure())
            except RunError as error:
                errors[variant.name] = error
                del samples[variant.name]
    print(f"{comparison.name}, load average {initial_load:.0f} to {os.getloadavg()[0]:.0f}")
    if len(samples) > 1:
        print_table(samples)
    else:
        print_figures(samples)
    for name, failure in errors.items():
        print(f"  {name} FAILED: {failure}", flush=True)
    return not errors
