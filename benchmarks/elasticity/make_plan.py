"""Prints a plan for run_plan.py that runs every kind of search, with work in proportion to the machines.

The last machine runs the clients. The run `outages` is meant for faults of the machines themselves, such as a
partition or a power loss. Start its plan again to resume it.
"""

import argparse
import json
from dataclasses import asdict

from run_plan import Run

TASK_DURATION = "--task-duration-us 276"
PAUSES = "3s pause 1 random for=1500ms every=3s\n"
CRASHES = "12s crash 2 random every=15s\n13s join 2 every=15s\n"
CLIENT = "{bin}/object-load %s --seed {seed} --token-file {token_file} --timeout-s 240 --objects 20000"
HISTORY = " --history {scratch_directory}"


def make_tree_command(task_count: int) -> str:
    """Returns a bushy tree with roughly `task_count` tasks. Runs with equal commands have equal results."""
    depth = 13 if task_count > 50_000_000 else 12 if task_count > 5_000_000 else 9
    # The tree of seed 19 has 190 million tasks at depth 13 and a branching factor of 3.898.
    branching_factor = (task_count / 190e6 * 3.898**13) ** (1 / depth)
    return f"lifeline-uts -t 1 -a 3 -r 19 -d {depth} -b {branching_factor:.3f} {TASK_DURATION}"


def make_churn(interval_s: int) -> str:
    return f"{interval_s}s churn every={interval_s}s\n"


def make_bursts(node_count: int) -> str:
    """The oldest nodes include all voters."""
    return f"5s join {node_count}\n12s leave {node_count} oldest\n24s join {node_count}\n"


def make_relocation_client(machine: int, work_factor: float) -> dict[str, object]:
    command = CLIENT % "relocate" + HISTORY + f" --operations {int(1e6 * work_factor)}"
    return {"machine": machine, "start_s": 8 * work_factor + 2, "command": command.split()}


def make_recording_client(machine: int, duration_s: float) -> dict[str, object]:
    start_file = "{scratch_directory}.running"
    script = [
        CLIENT % "create",
        f"touch {start_file}",
        f"(sleep {duration_s} && rm {start_file} &)",
        CLIENT % "drive" + HISTORY + f" --start-file {start_file}",
        CLIENT % "check" + HISTORY,
    ]
    return {"machine": machine, "start_s": 5, "command": ["sh", "-c", " && ".join(script)]}


def make_runs(machine_count: int, worker_count: int, work_factor: float) -> list[Run]:
    """Returns runs that all start at second 0."""
    full_count = machine_count - 1
    churn_count, burst_count = full_count * 2 // 3, min(200, machine_count * 2 // 5)

    def scale_work(count_per_machine: int) -> int:
        return int(count_per_machine * machine_count * work_factor)

    def make_run(name: str, limit_s: int, command: str, node_count: int, schedule: str = "") -> Run:
        command += f" --nodes {node_count} --workers {worker_count} --failure-domain rack{{rack}} --json"
        return Run(name, 0, max(20, limit_s * work_factor), full_count, command, schedule=schedule)

    tree = make_tree_command(scale_work(110_000))
    closure = f"closure-benchmark {scale_work(2_000_000)}"
    table = f"lifeline-table-search --key-count {scale_work(20_000)} --table-count 2 --sleep-us 5000"
    table += " --batch-reads"
    rounds = f"round-search --round-count {int(60 * work_factor)} --task-count {machine_count * 200}"
    large_tree = "lifeline-uts --tree " + ("geometric_depth_19" if work_factor >= 1 else "T1L")
    flow_shop = "flow-shop " + ("23" if work_factor >= 1 else "30")
    relocation = make_run("relocation", 55, tree, full_count)
    relocation.clients = [make_relocation_client(full_count, work_factor)]
    outages = make_run("outages", 400, make_tree_command(scale_work(720_000)), full_count)
    outages.clients = [make_recording_client(full_count, 190 * work_factor)]
    return [
        make_run("static", 50, tree, full_count),
        make_run("churn", 70, tree, churn_count, make_churn(5) + PAUSES + CRASHES),
        make_run("bursts", 60, tree, full_count - burst_count, make_bursts(burst_count)),
        relocation,
        make_run("trillion-tasks", 45_000 // machine_count, large_tree, full_count, "6s crash 2 oldest\n"),
        make_run("closure", 90, closure, churn_count, make_churn(10)),
        make_run("table", 90, table, churn_count, make_churn(5)),
        make_run("rounds", 50, f"{rounds} {TASK_DURATION}", churn_count, make_churn(5)),
        make_run("flow-shop", 30, flow_shop, churn_count, make_churn(2)),
        outages,
    ]


def format_table(header: str, fields: dict[str, object]) -> str:
    return "".join([f"[[{header}]]\n", *(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machine_count", type=int)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--work-factor", type=float, default=1, help="below 1 for a rehearsal")
    parser.add_argument("--runs", nargs="+", help="names of the runs; the default is all")
    options = parser.parse_args()
    start_s = 0.0
    for run in make_runs(options.machine_count, options.workers, options.work_factor):
        if options.runs is None or run.name in options.runs:
            fields = asdict(run) | {"start_s": start_s}
            del fields["clients"]
            print(format_table("runs", fields))
            for client in run.clients:
                print(format_table("runs.clients", client))
            start_s += run.time_limit_s + 2
    print(f"# The plan ends after {start_s:.0f} s.")


if __name__ == "__main__":
    main()
