"""Prints a plan that times the switches of journal/trial-switches.patch against the unchanged behavior.

Usage: make_trial_plan.py MACHINE_COUNT. The script `with-variables` must be in the programs' directory.
"""

import sys

from make_full_plan import DURATION, PlannedRun, format_table_command, print_plan

PACING = "TRIAL_PACING_MS=80"
DIRECT = "TRIAL_NO_DIRECT_MESSAGES=1"
BUNDLE = "TRIAL_BUNDLE_MS=50"


def list_trials(machine_count: int) -> list[PlannedRun]:
    closure = f"closure-benchmark {machine_count * 1_000_000}"
    table = format_table_command(machine_count * 20_000)
    references = f"reference-traffic --task-count {machine_count * 40_000}"
    deep_tree = f"lifeline-uts --tree T3L {DURATION}"
    runs = [
        PlannedRun("closure-1", 34, closure),
        PlannedRun("closure-pacing-1", 28, f"{PACING} {closure}"),
        PlannedRun("table", 70, table),
        PlannedRun("table-pacing", 70, f"{PACING} {table}"),
        PlannedRun("closure-2", 34, closure),
        PlannedRun("closure-pacing-2", 28, f"{PACING} {closure}"),
        PlannedRun("table-pacing-direct", 65, f"{PACING} {DIRECT} {table}"),
        PlannedRun("table-pacing-direct-bundle", 55, f"{PACING} {DIRECT} {BUNDLE} {table}"),
        PlannedRun("closure-pacing-bundle", 26, f"{PACING} {BUNDLE} {closure}"),
        PlannedRun("references", 32, references),
        PlannedRun("references-pacing-direct", 26, f"{PACING} {DIRECT} {references}"),
        PlannedRun("deep", 16, deep_tree),
        PlannedRun("deep-one-worker", 16, deep_tree, worker_count=1),
        PlannedRun("deep-one-replica", 16, f"{deep_tree} --replicas 1"),
    ]
    for run in runs:
        run.command = f"with-variables {run.command}"
    return runs


if __name__ == "__main__":
    print_plan(list_trials(int(sys.argv[1])), int(sys.argv[1]), gap_s=2)
