"""benchmarks/run.py reports wrong answers, failures and timeouts instead of figures."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "benchmarks/run.py"


def run_benchmark(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, str(SCRIPT_PATH), "overhead", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


@pytest.mark.parametrize(("solution_count", "exit_code"), [(2279184, 0), (2279185, 1)])
def test_result_document_is_checked(tmp_path: Path, solution_count: int, exit_code: int) -> None:
    program = tmp_path / "limit-recursion"
    program.write_text(f"#!/bin/sh\necho '{json.dumps({'result': solution_count})}'\n")
    program.chmod(0o755)
    process = run_benchmark("--bin-directory", tmp_path, "--skip", "1x1")
    assert process.returncode == exit_code
    assert ("ns per task" in process.stdout) == (exit_code == 0)


@pytest.mark.parametrize(
    ("script", "message"),
    [
        ("echo 2279185", "expected output that ends with 2279184"),
        ("echo 2279184; exit 3", "exit code 3"),
        ("sleep 30", "exit code -9"),
    ],
)
def test_failed_peer_gets_no_figures(tmp_path: Path, script: str, message: str) -> None:
    options = ["--bin-directory", tmp_path, "--skip", "1x1", "--skip", "recursion", "--timeout-s", 2]
    process = run_benchmark(*options, "--peer", "overhead", "external", f"sh -c '{script}'")
    assert process.returncode == 1
    assert message in process.stdout
    assert "ns per task" not in process.stdout
