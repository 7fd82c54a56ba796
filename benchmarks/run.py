#!/usr/bin/env python3
"""Runs the one-machine benchmarks, checks every answer, and prints medians, ranges and ratios.

The variants of a comparison run alternately. Each ratio is a variant's first figure over that of the first
variant. The exit code is 1 if any run fails or gives a wrong answer. See docs/performance.md.
"""

import argparse
import os
import resource
import shlex
import sys
from fnmatch import fnmatchcase
from pathlib import Path

from suite import elasticity, interfaces, processes, recovery, references, speed
from suite.comparison import Comparison, Variant, run_comparison
from suite.programs import CORE_COUNT, Programs

STACK_SIZE = 256 << 20  # Plain recursion and some peers need a call frame for each level of T3XXL.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="sections or comparisons; * is a wildcard")
    parser.add_argument("--list", action="store_true", help="print the names of the selected comparisons")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each variant (default 3)")
    parser.add_argument("--skip", action="append", default=[], metavar="PATTERN", help="omit these variants")
    parser.add_argument("--timeout-s", type=float, default=300, help="limit of one run (default 300)")
    parser.add_argument("--bin-directory", type=Path, default=Path(__file__).parents[1] / "build/release/bin")
    parser.add_argument("--graph-directory", type=Path, help="holds the DIMACS files of the section clique")
    parser.add_argument(
        "--peer",
        nargs=3,
        action="append",
        default=[],
        metavar=("PATTERN", "NAME", "COMMAND"),
        help="add an external program to these comparisons. COMMAND gets the reference UTS flags, the board"
        " size or the graph file, and must print the task count, solution count or clique size last",
    )
    arguments = parser.parse_args()
    if arguments.repeats < 1:
        parser.error(f"--repeats must be at least 1, got {arguments.repeats}")
    return arguments


def matches_pattern(comparison: Comparison, pattern: str) -> bool:
    return fnmatchcase(comparison.name, pattern) or fnmatchcase(comparison.name, f"{pattern}/*")


def select_comparisons(comparisons: list[Comparison], pattern: str) -> list[Comparison]:
    selected = [comparison for comparison in comparisons if matches_pattern(comparison, pattern)]
    if not selected:
        sys.exit(f"no comparison matches '{pattern}'; see --list, and --graph-directory for clique")
    return selected


def main() -> None:
    arguments = parse_arguments()
    programs = Programs(arguments.bin_directory.resolve(), arguments.timeout_s)
    comparisons = speed.make_comparisons(programs, arguments.graph_directory)
    for section in (interfaces, processes, references, elasticity, recovery):
        comparisons += section.make_comparisons(programs)
    for pattern, name, command in arguments.peer:
        for comparison in select_comparisons(comparisons, pattern):
            if comparison.make_peer is None:
                sys.exit(f"--peer: the comparison {comparison.name} takes no external peer")
            comparison.variants.append(Variant(name, comparison.make_peer(shlex.split(command))))
    selected = [entry for pattern in arguments.patterns for entry in select_comparisons(comparisons, pattern)]
    if arguments.list:
        print("\n".join(comparison.name for comparison in selected))
        return
    resource.setrlimit(resource.RLIMIT_STACK, (STACK_SIZE, resource.getrlimit(resource.RLIMIT_STACK)[1]))
    cpus = sorted(os.sched_getaffinity(0))
    is_correct = True
    for comparison in selected:
        cpu_count = comparison.cpu_count or CORE_COUNT
        if len(cpus) < cpu_count:
            print(f"{comparison.name}: oversubscribed; it needs {cpu_count} CPUs and has {len(cpus)}")
        os.sched_setaffinity(0, cpus[:cpu_count])
        for pattern in arguments.skip:
            comparison.variants = [
                each for each in comparison.variants if not fnmatchcase(each.name, pattern)
            ]
        is_correct &= run_comparison(comparison, arguments.repeats)
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    main()
