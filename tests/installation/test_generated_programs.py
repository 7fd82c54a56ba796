"""A few programs of tools/generator, built against the installed package."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("LIFELINE_BIN_DIR", REPOSITORY / "build/release/bin")).parent
sys.path.insert(0, str(REPOSITORY / "tools/generator"))

from program import find_difference  # noqa: E402


def test_generated_programs_are_exact_or_refused(tmp_path):
    subprocess.run(["cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "prefix"], check=True)
    command = [sys.executable, REPOSITORY / "tools/generator/check_programs.py", tmp_path / "programs"]
    process = subprocess.run(
        [*command, "--prefix", tmp_path / "prefix", "--count", "9"], capture_output=True, text=True
    )
    assert process.returncode == 0, process.stdout + process.stderr
    assert "7 exact, 2 refused, 0 wrong" in process.stdout
    assert int(re.findall(r"(\d+) scheduled", process.stdout)[0]) > 0


@pytest.mark.parametrize("actual", [{"a": 2, "b": [1]}, {"a": 1, "b": [2]}, {"a": 1}, None])
def test_oracle_rejects_a_different_result(actual):
    expected = {"a": 1, "b": lambda values: 1 in values}
    assert find_difference(expected, {"a": 1, "b": [1]}) is None
    assert find_difference(expected, actual)
