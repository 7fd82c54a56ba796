"""The large partial results of running instances delay no line of `instances.jsonl`."""

import json
import time
from pathlib import Path

import numpy

import lifeline
from processes import wait_until


class Histogram(lifeline.Search):
    """The root fills the bins, and starts two chains of tasks, which end once `end_path` exists."""

    def __init__(self, bin_count, end_path):
        self.bin_count, self.end_path = bin_count, str(end_path)

    def make_root(self):
        return 0

    def execute(self, index, context):
        time.sleep(0.01)
        if index == 0:
            context.add(numpy.full(self.bin_count, 2**60))
            context.spawn(1)
        if index == 200:  # The result has passed a checkpoint by now.
            Path(f"{self.end_path}-started").touch()
        if not Path(self.end_path).exists():
            context.spawn(index + 1)

    def report(self, result):
        return len(result)


def test_instance_gets_its_line_while_large_ones_run(tmp_path):
    bin_counts = [600_000, 300_000, 300_000, 1]
    end_paths = [tmp_path / f"end-{index}" for index in range(len(bin_counts))]
    searches = list(map(Histogram, bin_counts, end_paths))
    job = lifeline.submit(searches, job_dir=tmp_path / "job", workers=8, compare_with_caller=False)
    lines_path = job.directory / "instances.jsonl"

    def read_results():
        lines = lines_path.read_text().split("\n")[:-1] if lines_path.exists() else []
        return {line["index"]: line["result"] for line in map(json.loads, lines)}

    wait_until(lambda: len(list(tmp_path.glob("*-started"))) == len(bin_counts), "all instances")
    for index in (3, 0):
        end_paths[index].touch()
        wait_until(lambda: index in read_results(), f"the line of instance {index}")
    for path in end_paths:
        path.touch()
    assert [instance.result for instance in job.wait(120).result.instances] == bin_counts
    assert sorted(read_results()) == [0, 1, 2, 3]
