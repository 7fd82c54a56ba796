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


FINAL_PROBLEM = """
#include <lifeline/detail/members.hpp>
class Problem final {{ void {name}() const; }};
template <typename T> constexpr bool lacks_validate = LIFELINE_IS_ABSENT_OR(T, validate, false);
static_assert(lacks_validate<Problem> && lacks_validate<int>);
"""


@pytest.mark.skipif(shutil.which("g++") is None, reason="needs g++")
@pytest.mark.parametrize("name", ["validate", "check_input"])
def test_gcc_refuses_a_private_function_with_a_reserved_name_in_a_final_class(name):
    command = ["g++", "-std=c++20", "-fsyntax-only", f"-I{INCLUDE_DIRECTORY}", "-xc++", "-"]
    source = FINAL_PROBLEM.format(name=name)
    process = subprocess.run(command, input=source, capture_output=True, text=True, check=False)
    assert (process.returncode != 0) == ("member function" in process.stderr) == (name == "validate")
