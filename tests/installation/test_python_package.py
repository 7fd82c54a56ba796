"""Installs the Python package without a network, and runs a search under crashes outside the checkout."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
OFFLINE_OPTIONS = ["--no-index", "--no-build-isolation", "--no-cache-dir"]
SCRIPT = """
import time
import lifeline

class CountLeaves(lifeline.Search):
    def make_root(self) -> int:
        return 0

    def execute(self, level: int, context: lifeline.Context) -> None:
        if level == 10:
            time.sleep(0.01)
            context.add(1)
        else:
            context.spawn(level + 1)
            context.spawn(level + 1)

schedule = ["1s crash 1 oldest", "1s join 1", "2s crash 1 oldest", "2s join 1"]
print(lifeline.run(CountLeaves(), nodes=3, workers=1, schedule=schedule, job_dir="job").result)
print(lifeline.run(lifeline.Knapsack([60, 100, 120], [10, 20, 30], 50), workers=1).result.optimum)
print(lifeline.__file__)
"""


def run_command(directory, *arguments):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    process = subprocess.run(
        list(map(str, arguments)),
        cwd=directory,
        env=environment,
        capture_output=True,
        text=True,
        timeout=3000,
    )
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_runs_a_search_under_crashes(source, tmp_path):
    """The git URL has the last commit."""
    prefix = tmp_path / "virtual environment"
    python = prefix / "bin/python"
    run_command(tmp_path, sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", prefix)
    if source == "wheel":
        run_command(tmp_path, python, "-m", "pip", "wheel", *OFFLINE_OPTIONS, "--no-deps", REPOSITORY)
        [requirement] = tmp_path.glob("lifeline-*.whl")
    else:
        requirement = (
            f"git+{REPOSITORY.as_uri()}@{run_command(REPOSITORY, 'git', 'rev-parse', 'HEAD').strip()}"
        )
    run_command(tmp_path, python, "-m", "pip", "install", *OFFLINE_OPTIONS, requirement)
    (tmp_path / "search.py").write_text(SCRIPT)
    leaf_count, optimum, package_path = run_command(tmp_path, python, "search.py").splitlines()
    assert (leaf_count, optimum) == ("1024", "220") and Path(package_path).is_relative_to(prefix)
    assert (tmp_path / "job/processes.jsonl").read_text().count('"crash"') == 2
    assert "finished" in run_command(tmp_path, prefix / "bin/lifeline", "status", "--job-dir", "job")
    run_command(tmp_path, python, "-m", "mypy", "--strict", "search.py")
