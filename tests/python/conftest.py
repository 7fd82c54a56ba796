"""Imports the package of the build that holds LIFELINE_BIN_DIR, and the harness of the cluster tests."""

import os
import signal
import sys
import tempfile
from pathlib import Path

import pytest

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("LIFELINE_BIN_DIR", REPOSITORY_DIRECTORY / "build/release/bin"))
os.environ["PYTHONPATH"] = str(BIN_DIRECTORY.parent / "python")
sys.path[1:1] = [
    os.environ["PYTHONPATH"],
    str(REPOSITORY_DIRECTORY / "tests/cluster"),
    str(REPOSITORY_DIRECTORY / "python/examples"),
]


@pytest.fixture(autouse=True)
def confine_job(tmp_path, monkeypatch):
    """Put temporary job directories into `tmp_path`, and fail the test if a process of theirs remains."""
    from processes import wait_until
    from support import list_job_processes

    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    yield
    try:
        wait_until(lambda: not list_job_processes(tmp_path), "the end of the job's processes")
    finally:
        for pid in list_job_processes(tmp_path):
            os.kill(pid, signal.SIGKILL)
