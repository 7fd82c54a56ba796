"""Prints a plan for benchmarks/elasticity/run_plan.py: the main job on all machines, then its limits.

Usage: make_full_plan.py MACHINE_COUNT [WORK_FACTOR]. A factor below 1 is for a rehearsal.
"""

import json
import sys
from dataclasses import dataclass

DURATION = "--task-duration-us 276"
PAUSES = "8s pause 1 random for=1500ms every=3s\n9s pause 1 random for=5s every=20s\n"
CRASHES = "12s crash 2 random every=15s\n13s join 2 every=15s\n"


@dataclass
class PlannedRun:
    name: str
    time_limit_s: float
    command: str
    schedule: str = ""
    worker_count: int = 4
    initial_node_count: int | None = None


def print_plan(runs: list[PlannedRun], machine_count: int, gap_s: float) -> None:
    """Without an initial_node_count, a run starts on all machines, or on two thirds if it has churn."""
    start_s = 0.0
    for run in runs:
        default_node_count = machine_count * 2 // 3 if "churn" in run.schedule else machine_count
        node_count = run.initial_node_count or default_node_count
        options = f"--nodes {node_count} --workers {run.worker_count} --failure-domain rack{{rack}} --json"
        fields = {
            "name": run.name,
            "start_s": start_s,
            "time_limit_s": run.time_limit_s,
            "machine_count": machine_count,
            "command": f"{run.command} {options}",
            "schedule": run.schedule,
        }
        print("[[runs]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items()))
        start_s += run.time_limit_s + gap_s
    print(f"# The plan ends after {start_s:.0f} s.")


def format_tree_command(core_seconds: float) -> str:
    task_count = core_seconds / 276e-6
    depth = 13 if task_count > 50e6 else 12 if task_count > 5e6 else 9
    branching_factor = (task_count / 190e6 * 3.898**13) ** (1 / depth)
    return f"lifeline-uts -t 1 -a 3 -r 19 -d {depth} -b {branching_factor:.3f} {DURATION}"


def format_table_command(key_count: int) -> str:
    return f"lifeline-table-search --key-count {key_count} --table-count 1 --sleep-us 5000 --batch-reads"


def format_churn(interval_s: int) -> str:
    return f"{interval_s}s churn every={interval_s}s\n"


def list_runs(machine_count: int, factor: float) -> list[PlannedRun]:
    is_full = factor >= 1
    size = machine_count * factor
    faults = format_churn(5) + PAUSES + CRASHES
    slow_faults = format_churn(10) + PAUSES + CRASHES
    table = format_table_command(int(20_000 * size))
    rounds = f"round-search --round-count {max(4, int(30 * factor))} --task-count {machine_count * 200}"
    best_first = f"flow-shop {21 if is_full else 30} --order best-first --best 20"
    fold = "lattice_gas " + ("7 9" if is_full else "6 6")
    runs = [
        PlannedRun("static", 46, format_tree_command(30 * size)),
        PlannedRun("churn", 125, format_tree_command(66 * size), slow_faults),
        PlannedRun("churn-32-workers", 45, format_tree_command(18 * size), format_churn(5) + CRASHES, 32),
        PlannedRun(
            "trillion-tasks",
            22_500 / machine_count,
            "lifeline-uts --tree " + ("geometric_depth_19" if is_full else "T1L"),
            "3s leave 10% random\n5s crash 2 oldest\n6s join 10%\n",
        ),
        PlannedRun("deep-tree", 160, "lifeline-uts --tree " + (f"T3L {DURATION}" if is_full else "T3")),
        PlannedRun("flow-shop", 20, f"flow-shop {23 if is_full else 30}"),
        PlannedRun("table-static", 80, table),
        PlannedRun("table-churn", 100, table, format_churn(10)),
        PlannedRun("closure-static", 65, f"closure-benchmark {int(1e6 * size)}"),
        PlannedRun("closure-faults", 70, f"closure-benchmark {int(4e5 * size)}", slow_faults),
        PlannedRun("instances", 35, "timed-tree --instances {bin}/instances.txt", faults),
        PlannedRun("best-first", 45, best_first, faults),
        PlannedRun("references", 40, f"reference-traffic --task-count {int(40_000 * size)}", faults),
        PlannedRun("rounds-static", 30, f"{rounds} {DURATION}"),
        PlannedRun("rounds-churn", 40, f"{rounds} {DURATION}", format_churn(10)),
        PlannedRun("fold", 35, fold, "3s crash 2 oldest\n" + faults),
    ]
    for run in runs:
        run.time_limit_s = max(20, run.time_limit_s * factor)
    return runs


if __name__ == "__main__":
    count = int(sys.argv[1])
    print_plan(list_runs(count, float(sys.argv[2]) if len(sys.argv) > 2 else 1.0), count, gap_s=3)
