"""Values at the limits of what the runtime can hold or check."""

import json

import pytest

from outages.known_issues.known_issue import assert_promise, mark_known_issue
from processes import BIN_DIRECTORY

PROGRAM = BIN_DIRECTORY / "lifeline-value-search"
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


@mark_known_issue("std::map merges the NaN with another key before the runtime sees it", True)
def test_nan_key_in_a_map_that_is_not_empty_fails_the_job(cluster, monkeypatch):
    monkeypatch.setenv("LIFELINE_TEST_NAN_KEY", "1")
    process = cluster.run_process(PROGRAM.name, "sequential")
    is_refused = process.get_exit_code() == 1 and "NaN" in process.read_stderr()
    assert_promise(is_refused, process.read_stderr(), process.get_exit_code() == 0)
