"""The result of `make_worker` is finalized when its worker process ends."""

import os
import time

import lifeline

LEAF_COUNT = 200


class LoggingSearch(lifeline.Search):
    def __init__(self, directory):
        self.directory = directory

    def make_root(self):
        return 0, LEAF_COUNT

    def make_worker(self):
        return open(self.directory / f"leaves-{os.getpid()}", "a")

    def execute(self, task, worker, context):
        begin, end = task
        if end - begin > 1:
            context.spawn((begin, (begin + end) // 2))
            context.spawn(((begin + end) // 2, end))
        else:
            worker.write(f"{begin}\n")
            context.add(1)


class CyclicWorker:
    def __init__(self, path):
        self.path, self.lines, self.cycle = path, [], self

    def write(self, line):
        self.lines.append(line)

    def __del__(self):
        time.sleep(0.7)
        self.path.write_text("".join(self.lines))


class CyclicWorkerSearch(LoggingSearch):
    def make_worker(self):
        return CyclicWorker(self.directory / f"leaves-{os.getpid()}")


def assert_all_leaves_are_logged(search):
    assert lifeline.run(search, workers=2, compare_with_caller=False).result == LEAF_COUNT
    lines = [line for path in search.directory.glob("leaves-*") for line in path.read_text().split()]
    assert set(map(int, lines)) == set(range(LEAF_COUNT))


def test_file_of_a_worker_is_flushed(tmp_path):
    assert_all_leaves_are_logged(LoggingSearch(tmp_path))


def test_slow_finalizer_of_a_worker_in_a_cycle_completes(tmp_path):
    assert_all_leaves_are_logged(CyclicWorkerSearch(tmp_path))
