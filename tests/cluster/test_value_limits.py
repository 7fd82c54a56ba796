"""Values at the limits of what the runtime can hold or check."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from processes import BIN_DIRECTORY

PROGRAM = BIN_DIRECTORY / "lifeline-value-search"
REPOSITORY = Path(__file__).resolve().parents[2]
COMMANDS = {"sequential": ["sequential"], "run": ["run", "--nodes", 2, "--workers", 2]}


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize(("location", "expected"), [("map", 64), ("witness", -6), ("state", 64)])
def test_array_on_the_heap_that_exceeds_the_stack_limit(cluster, monkeypatch, command, location, expected):
    monkeypatch.setenv("LIFELINE_TEST_ARRAY_LOCATION", location)
    arguments = [f"--stack={1 << 20}", PROGRAM, *COMMANDS[command], "--json"]
    process = cluster.run_process("/usr/bin/prlimit", *arguments)
    process.assert_exit_code(0)
    result = json.loads(process.read_stdout())["result"]
    assert (result["optimum"] if location == "witness" else result) == expected


@pytest.mark.xfail(reason="std::map merges the NaN with another key before the runtime sees it", strict=True)
def test_nan_key_in_a_map_that_is_not_empty_fails_the_job(cluster, monkeypatch):
    monkeypatch.setenv("LIFELINE_TEST_NAN_KEY", "1")
    process = cluster.run_process(PROGRAM.name, "sequential")
    assert (process.get_exit_code(), "NaN" in process.read_stderr()) == (1, True)


def compile_without_optimization(compiler, source):
    """Return the diagnostics."""
    if shutil.which(compiler) is None:
        pytest.skip(f"needs {compiler}")
    options = ["-std=c++20", "-O0", "-S", "-o", "/dev/null", f"-I{REPOSITORY}/include", f"-I{REPOSITORY}"]
    command = [compiler, *options, "-x", "c++", "-"]
    return subprocess.run(command, input=source, capture_output=True, text=True, check=False).stderr


def make_mistake_source(name):
    return f'#define {name}\n#include "tests/unit/api/mistakes.cpp"\n'


def test_private_array_of_pointers_is_refused_without_optimization():
    source = make_mistake_source("POINTER_ARRAY_IN_TASK")
    assert "contains a pointer" in compile_without_optimization("g++-12", source)


def make_range_source(field_declaration):
    """Return a source that decodes a class with a private array of pointers and one more field."""
    return f"""#include <lifeline/serialization.hpp>
class Range {{ const int* bounds_[2] = {{}}; {field_declaration} }};
Range read_range(lifeline::Decoder& decoder) {{ return decoder.read<Range>(); }}
"""


def test_private_array_of_pointers_in_an_unassignable_class_is_refused_without_optimization():
    source = make_range_source("const long step_ = 1;")
    assert "contains a pointer" in compile_without_optimization("g++-12", source)


@pytest.mark.parametrize("fields", ["char name_[8] = {};", "char name_[3] = {}; double cost_ = 0;"])
def test_private_array_of_pointers_beside_an_array_of_char_is_refused(fields):
    assert "contains a pointer" in compile_without_optimization("g++-12", make_range_source(fields))


@pytest.mark.parametrize("fields", ["char name_[8] = {};", "char name_[3] = {}; double cost_ = 0;"])
def test_private_array_of_integers_beside_an_array_of_char_is_accepted(fields):
    source = make_range_source(fields).replace("const int*", "long")
    assert compile_without_optimization("g++-12", source) == ""


@pytest.mark.xfail(reason="for GCC, a class with an array of char may alias every type", strict=True)
def test_private_array_of_pointers_before_a_bit_field_and_an_array_of_char_is_refused():
    source = make_range_source("unsigned flag_ : 1 = 0; char name_[8] = {};")
    assert "error" in compile_without_optimization("g++-12", source)


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [
        ("POINTER_UNDER_PRAGMA_PACK", "contains a pointer"),
        ("PACKED_POINTER_BESIDE_CHARACTER_BITS", "may hide a pointer"),
    ],
)
def test_clang_refuses_a_pointer_in_a_packed_class(mistake, cause):
    assert cause in compile_without_optimization("clang++-19", make_mistake_source(mistake))
