"""Drives limit-search, and marks the tests that are too large for each run of the suite."""

import json
import os

import pytest

mark_heavy_test = pytest.mark.skipif(
    not os.environ.get("LIFELINE_HEAVY_TESTS"),
    reason="needs LIFELINE_HEAVY_TESTS=1, 8 idle CPUs and up to 10 GB of memory",
)


def select_limit_search(cluster, search_name):
    cluster.program = "limit-search"
    cluster.command_prefix = ["env", f"SEARCH_NAME={search_name}"]


def get_call_count(cluster, file_name):
    path = cluster.directory / file_name
    return path.stat().st_size if path.exists() else 0


def read_printed_result(process):
    process.assert_exit_code(0)
    return json.loads(process.read_stdout())["result"]
