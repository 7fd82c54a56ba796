"""Prints a plan whose nodes join, leave and fail while tables, keys or accumulators saturate the machines.

Usage: make_overload_plan.py MACHINE_COUNT [WORK_FACTOR]. A factor below 1 is for a rehearsal.
"""

import sys

from make_full_plan import CRASHES, PAUSES, PlannedRun, format_churn, format_table_command, print_plan


def list_overload_runs(machine_count: int, factor: float) -> list[PlannedRun]:
    size = machine_count * factor
    third = machine_count // 3
    table = format_table_command(int(20_000 * size))
    long_table = format_table_command(int(80_000 * size))
    large_table = format_table_command(int(5_000 * size)) + " --value-size 2000"
    closure = f"closure-benchmark {int(6e5 * size)}"
    references = f"reference-traffic --task-count {int(40_000 * size)}"
    growth = f"3s join {machine_count - 1}\n10s leave 1 oldest\n"
    replacement = f"4s join {2 * third}\n10s leave {third} oldest\n"
    faults = format_churn(5) + PAUSES + CRASHES
    runs = [
        PlannedRun("table-from-one-node", 70, table, growth, initial_node_count=1),
        PlannedRun("table-replacement", 45, table, replacement, initial_node_count=third),
        PlannedRun("table-fast-churn", 50, table, format_churn(5)),
        PlannedRun("table-faults", 60, table, faults),
        PlannedRun("long-table-faults", 130, long_table, format_churn(10) + PAUSES + CRASHES),
        PlannedRun("large-table-fast-churn", 60, large_table, format_churn(5)),
        PlannedRun("closure-from-one-node", 80, closure, growth, initial_node_count=1),
        PlannedRun("closure-fast-faults", 50, closure, faults),
        PlannedRun("references-replacement", 40, references, replacement, initial_node_count=third),
    ]
    for run in runs:
        run.time_limit_s = max(20, run.time_limit_s * factor)
    return runs


if __name__ == "__main__":
    count = int(sys.argv[1])
    print_plan(list_overload_runs(count, float(sys.argv[2]) if len(sys.argv) > 2 else 1.0), count, gap_s=3)
