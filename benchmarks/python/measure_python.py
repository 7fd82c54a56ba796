"""Measures the Python package: `PYTHONPATH=build/release/python:python/examples python3 THIS_FILE CASE...`.

Each case checks its answers, and prints one line for each of three repetitions.
"""

import importlib
import logging
import multiprocessing
import os
import resource
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy  # noqa: E402

import lifeline  # noqa: E402
from n_queens import Queens  # noqa: E402

QUEENS_COUNTS = {8: 92, 14: 365596}
Board = tuple[int, int, int]


class Eigenvalues(lifeline.Search):
    """A binary tree whose every task diagonalizes a matrix of 64 rows."""

    def __init__(self, task_count: int) -> None:
        self.task_count = task_count
        self.matrix = numpy.random.default_rng(1).normal(size=(64, 64))

    def make_root(self) -> int:
        return 1

    def compute_value(self, index: int) -> int:
        self.matrix[0, 0] = index % 100
        return int(-1000 * numpy.linalg.eigvalsh(self.matrix)[0])

    def execute(self, index: int, context: lifeline.Context) -> None:
        context.add(self.compute_value(index))
        for child in (2 * index, 2 * index + 1):
            if child <= self.task_count:
                context.spawn(child)


def measure_time(function: Callable[[], Any]) -> tuple[Any, float, float]:
    """Return the result, the elapsed time, and the CPU time with that of all child processes."""

    def get_cpu_time() -> float:
        return time.process_time() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    start_time, start_cpu_time = time.monotonic(), get_cpu_time()
    return function(), time.monotonic() - start_time, get_cpu_time() - start_cpu_time


def count_recursively(columns: int, left: int, right: int) -> int:
    count = 0 if columns else 1
    safe = columns & ~(left | right)
    while safe:
        queen = safe & -safe
        safe ^= queen
        count += count_recursively(columns ^ queen, (left | queen) << 1, (right | queen) >> 1)
    return count


def list_children(board: Board) -> list[Board]:
    columns, left, right = board
    queens = [1 << bit for bit in range(columns.bit_length()) if (columns & ~(left | right)) >> bit & 1]
    return [(columns ^ queen, (left | queen) << 1, (right | queen) >> 1) for queen in queens]


def measure_queens() -> str:
    document, _, duration = measure_time(lambda: lifeline.run(Queens(14), workers=1))
    count, _, recursion_duration = measure_time(lambda: count_recursively(*Queens(14).make_root()))
    assert document.result == count == QUEENS_COUNTS[14]
    rate = document.statistics.task_count / 1e6
    return f"{rate / duration:.2f} M tasks per CPU second; recursion {rate / recursion_duration:.2f} M"


def measure_dask() -> str:
    """One future for each task, on four processes."""
    distributed: Any = importlib.import_module("distributed")
    with distributed.Client(
        n_workers=4,
        threads_per_worker=1,
        host="127.0.0.1",
        dashboard_address=None,
        silence_logs=logging.CRITICAL,
    ) as client:
        start_time, task_count, solution_count = time.monotonic(), 0, 0
        futures = distributed.as_completed(
            [client.submit(list_children, Queens(8).make_root())], with_results=True
        )
        for _, children in futures:
            task_count += 1
            solution_count += sum(columns == 0 for columns, _, _ in children)
            futures.update(client.map(list_children, children, pure=False))
        assert solution_count == QUEENS_COUNTS[8]
        return f"{task_count / (time.monotonic() - start_time):.0f} tasks/s on four workers"


def sum_sixteenth(search: Eigenvalues) -> int:
    return sum(map(search.compute_value, range(search.task_count // 16)))


def measure_speedup() -> str:
    """The sequential time is that of a plain loop over a sixteenth of the tasks.

    Sixteen processes that each run that loop give the limit of the hardware.
    """
    search = Eigenvalues(640_000)
    total, loop_duration, loop_cpu_time = measure_time(lambda: sum_sixteenth(search))
    with multiprocessing.get_context("fork").Pool(16) as pool:
        totals, limit_duration, _ = measure_time(lambda: pool.map(sum_sixteenth, [search] * 16, chunksize=1))
    document, duration, cpu_time = measure_time(lambda: lifeline.run(search, workers=16))
    assert document.result == sum(totals) == 16 * total
    return (
        f"{16 * loop_duration / duration:.1f} times a loop on 16 workers, in {duration:.1f} s; "
        f"{cpu_time / loop_cpu_time / 16:.2f} times its CPU time; "
        f"16 independent loops reach {16 * loop_duration / limit_duration:.1f}"
    )


def measure_start() -> str:
    document, duration, cpu_time = measure_time(lambda: lifeline.run(Queens(1), workers=4))
    assert document.result == 1
    return f"{duration:.2f} s; {cpu_time:.2f} s of CPU time"


def measure_interrupt() -> str:
    start_time = time.monotonic()
    threading.Timer(3, os.kill, [os.getpid(), signal.SIGINT]).start()
    try:
        lifeline.run(Queens(20), nodes=4, workers=2)
    except lifeline.Interrupted as interrupt:
        duration = time.monotonic() - start_time - 3
        assert interrupt.job.get_status().state == "suspended"
        shutil.rmtree(interrupt.job.directory)
    return f"{duration:.2f} s from SIGINT to the exception"


CASES = {
    "queens": measure_queens,
    "dask": measure_dask,
    "speedup": measure_speedup,
    "start": measure_start,
    "interrupt": measure_interrupt,
}

if __name__ == "__main__":
    for name in sys.argv[1:]:
        for _ in range(3):
            print(f"{name}: {CASES[name]()}", flush=True)
