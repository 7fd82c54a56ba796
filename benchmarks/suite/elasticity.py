"""The section elasticity: efficiency and latencies of pinned nodes under a schedule."""

import json
import sys
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from .comparison import Comparison, Figures, Variant
from .programs import CORE_COUNT, LAYOUTS, Programs
from .speed import measure_tree
from .trees import CHURN_TREE, DEPTH_8, T3, T3XXL, Tree

ANALYZER_PATH = Path(__file__).parents[1] / "elasticity/analyze_run.py"
CHURN_CPU_COUNT = CORE_COUNT * 3 // 2
LATENCY_NAMES = {
    "initial_start_to_busy_ms": "founder start to busy",
    "joiner_start_to_busy_ms": "joiner start to busy",
    "notice_to_exit_ms": "notice to exit",
    "last_task_to_done_on_each_node_ms": "last task to done",
}


@dataclass
class Job:
    tree: Tree
    schedule: str = ""
    layout: str = "16x1"
    options: str = ""
    task_duration_us: float = 276


def analyze_job(programs: Programs, job: Job) -> dict[str, Any]:
    with TemporaryDirectory() as directory:
        schedule_path = Path(directory) / "schedule"
        schedule_path.write_text(job.schedule)
        duration = ["--task-duration-us", job.task_duration_us]
        command = programs.get_search_command("lifeline-uts", job.layout, "--pin", *job.options.split())
        command += ["--job-dir", directory, "--event-log", f"{directory}/events.jsonl"]
        command += ["--schedule", schedule_path, *duration, *job.tree.flags.split()]
        programs.run_checked(command, job.tree.get_result())
        analysis = programs.run_command([sys.executable, ANALYZER_PATH, directory, *duration]).output
    rows = (line.split(": ", 1) for line in analysis.splitlines())
    return {name: json.loads(value) for name, value in rows}


def measure_job(programs: Programs, job: Job) -> Figures:
    analysis = analyze_job(programs, job)
    figures = {"efficiency %": analysis["efficiency_percent"]}
    for field, name in LATENCY_NAMES.items():
        if analysis[field]["count"] > 0:
            figures[f"{name}, p99 ms"] = analysis[field]["p99"]
    return figures


def compare_jobs(programs: Programs, name: str, jobs: dict[str, Job]) -> Comparison:
    variants = [Variant(job_name, partial(measure_job, programs, job)) for job_name, job in jobs.items()]
    return Comparison(f"elasticity/{name}", variants, cpu_count=CHURN_CPU_COUNT)


def compare_graphs(programs: Programs, name: str, tree: Tree, task_duration_us: float) -> Comparison:
    job = Job(tree, "500ms churn every=500ms", task_duration_us=task_duration_us)
    graphs = ["hypercube", "hashed-rings", "none"]
    jobs = {graph: replace(job, options=f"--lifeline-graph {graph}") for graph in graphs}
    return compare_jobs(programs, name, jobs)


def compare_replicas_on_deep_tree(programs: Programs) -> Comparison:
    variants = []
    for count in (1, 3):
        command = programs.get_search_command("lifeline-uts", "16x1", "--pin", "--replicas", count)
        variants.append(
            Variant(f"{count} replicas", partial(measure_tree, programs, command, T3XXL, "avx512"))
        )
    return Comparison("elasticity/replicas-T3XXL", variants)


def make_comparisons(programs: Programs) -> list[Comparison]:
    churn = {"static": Job(CHURN_TREE), "every 5 s": Job(CHURN_TREE, "5s churn every=5s")}
    replicas = {f"{count} replicas": Job(DEPTH_8, options=f"--replicas {count}") for count in (1, 3)}
    resizes = {layout: Job(DEPTH_8, "1500ms leave 50%\n2s join 100%", layout) for layout in LAYOUTS[1:]}
    return [
        compare_jobs(programs, "churn", churn),
        compare_jobs(programs, "replicas", replicas),
        compare_replicas_on_deep_tree(programs),
        compare_jobs(programs, "half-leave", resizes),
        compare_graphs(programs, "graphs-geometric", DEPTH_8, 276),
        compare_graphs(programs, "graphs-binomial", T3, 15),
    ]
