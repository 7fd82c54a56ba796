"""Each mistake in mistakes.cpp gives exactly one compile error, which says what to write."""

import collections
import re
import shutil
import subprocess
from pathlib import Path

import pytest

SOURCE_PATH = Path(__file__).with_name("mistakes.cpp")
INCLUDE_DIRECTORY = Path(__file__).resolve().parents[2] / "include"


def list_errors(compiler):
    command = [compiler, "-std=c++20", "-fsyntax-only", "-w", f"-I{INCLUDE_DIRECTORY}", SOURCE_PATH]
    command += ["-ferror-limit=0"] if "clang" in compiler else []
    diagnostics = subprocess.run(command, capture_output=True, text=True, check=False).stderr
    return re.findall(r"^\S+ error: (.*)", diagnostics, re.MULTILINE)


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_each_mistake_gives_its_error(compiler):
    if shutil.which(compiler) is None:
        pytest.skip(f"needs {compiler}")
    expected = collections.Counter(re.findall(r"// error: (.*)", SOURCE_PATH.read_text()))
    assert expected

    def find_expected_text(error):
        return next((text for text in expected if text in error.partition("lifeline: ")[2]), error)

    assert collections.Counter(map(find_expected_text, list_errors(compiler))) == expected
