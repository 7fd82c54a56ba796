"""The section processes: the workloads of the section interfaces in worker processes, against threads."""

import os
from functools import partial

from .comparison import Comparison, Figures, Variant
from .interfaces import WORKLOADS, Input
from .programs import CORE_COUNT, Programs


def measure_workers(programs: Programs, program: str, problem: Input, uses_processes: bool) -> Figures:
    layout = f"1x{len(os.sched_getaffinity(0))}"
    command = programs.get_search_command(program, layout, *problem.arguments.split())
    setting = f"LIFELINE_WORKER_PROCESSES={int(uses_processes)}"
    execution = programs.run_checked(["env", setting, *command], problem.expected)
    return {"s": execution.seconds, "CPU s": execution.cpu_seconds}


def make_comparisons(programs: Programs) -> list[Comparison]:
    return [
        Comparison(
            f"processes/{name}",
            [
                Variant("threads", partial(measure_workers, programs, program, inputs[-1], False)),
                Variant("processes", partial(measure_workers, programs, program, inputs[-1], True)),
            ],
            cpu_count=min(CORE_COUNT, len(os.sched_getaffinity(0))),
        )
        for name, (program, inputs) in WORKLOADS.items()
    ]
