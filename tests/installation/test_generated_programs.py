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


def check_programs(tmp_path, *options):
    subprocess.run(["cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "prefix"], check=True)
    command = [sys.executable, REPOSITORY / "tools/generator/check_programs.py", tmp_path / "programs"]
    command += ["--prefix", tmp_path / "prefix", *options]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


def test_generated_programs_are_exact_or_refused(tmp_path):
    output = check_programs(tmp_path, "--count", "9")
    assert "7 exact, 2 refused, 0 wrong" in output
    assert int(re.findall(r"(\d+) scheduled", output)[0]) > 0


def test_generated_classes_and_keys_are_exact(tmp_path):
    output = check_programs(tmp_path, "--family", "values", "--count", "6", "--modes", "sequential")
    assert "6 exact, 0 refused, 0 wrong" in output


@pytest.mark.parametrize(("compiler", "first_seed"), [("g++", "0"), ("clang++-19", "14")])
def test_generated_wrong_declarations_are_refused(tmp_path, monkeypatch, compiler, first_seed):
    monkeypatch.setenv("CXX", compiler)
    output = check_programs(tmp_path, "--family", "declarations", "--first-seed", first_seed, "--count", "4")
    assert "0 exact, 4 refused, 0 wrong" in output


@pytest.mark.parametrize(("compiler", "first_seed"), [("g++", "5"), ("clang++-19", "7")])
def test_generated_derived_data_is_declared_or_refused(tmp_path, monkeypatch, compiler, first_seed):
    monkeypatch.setenv("CXX", compiler)
    options = ["--family", "derived-data", "--modes", "sequential", "--first-seed", first_seed, "--count=3"]
    assert "1 exact, 2 refused, 0 wrong" in check_programs(tmp_path, *options)


@pytest.mark.parametrize(("compiler", "first_seed"), [("g++", "14"), ("clang++-19", "2")])
def test_generated_ports_are_exact_or_refused(tmp_path, monkeypatch, compiler, first_seed):
    monkeypatch.setenv("CXX", compiler)
    options = ["--family", "ported", "--modes", "faults", "--first-seed", first_seed, "--count=3"]
    assert "1 exact, 2 refused, 0 wrong" in check_programs(tmp_path, *options)


def test_clang_accepts_generated_declared_classes(tmp_path, monkeypatch):
    monkeypatch.setenv("CXX", "clang++-19")
    output = check_programs(tmp_path, "--family", "unpadded-values", "--count", "1", "--modes", "sequential")
    assert "1 exact, 0 refused, 0 wrong" in output


@pytest.mark.parametrize("actual", [{"a": 2, "b": [1]}, {"a": 1, "b": [2]}, {"a": 1}, None])
def test_oracle_rejects_a_different_result(actual):
    expected = {"a": 1, "b": lambda values: 1 in values}
    assert find_difference(expected, {"a": 1, "b": [1]}) is None
    assert find_difference(expected, actual)
