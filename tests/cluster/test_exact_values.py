"""A value reaches every output without loss, or the job fails and names it."""

import json
from decimal import Decimal

import pytest

from processes import BIN_DIRECTORY

PROGRAM = "lifeline-exact-search"
LEAF_COUNT = 300
CLUSTER_COMMAND = ["run", "--nodes", 3, "--workers", 2]


def test_result_keeps_every_digit_in_each_output(cluster):
    options = ["--job-dir", cluster.job_directory, LEAF_COUNT]
    process = cluster.run_process(PROGRAM, *CLUSTER_COMMAND, *options)
    process.assert_exit_code(0)
    document_text = (cluster.job_directory / "result.json").read_text()
    report = json.loads(document_text, parse_float=Decimal)["result"]
    huge_sum = report["result"].pop("huge_sum")
    expected_sum = sum(Decimal(1000).exp() / (index + 1) for index in range(LEAF_COUNT))
    assert abs(huge_sum / expected_sum - 1) < 1e-17
    assert report == {
        "result": {
            "wide_sum": LEAF_COUNT * (2**64 - 1),
            "large_value": 2**60 + 1,
            "infinite_value": "Infinity",
            "sum": LEAF_COUNT,
            "counts": {"0": LEAF_COUNT},
        },
        "least": 0,
        "greatest": LEAF_COUNT - 1,
    }
    assert cluster.run_tool("wait").read_stdout() == document_text
    page_path = cluster.directory / "report.html"
    cluster.run_tool("report", "--output", page_path).assert_exit_code(0)
    for text in [process.read_stdout(), page_path.read_text()]:
        for number in [f"{huge_sum:e}", LEAF_COUNT * (2**64 - 1), 2**60 + 1]:
            assert str(number) in text


def test_status_keeps_every_digit_of_the_incumbent(cluster):
    cluster.program = PROGRAM
    cluster.start_node(1_000_000)
    status = cluster.wait_for_status(lambda status: "incumbent" in status, "a bound")
    assert status["incumbent"]["value"] == 2**63 - 3
    assert str(2**63 - 3) in cluster.run_tool("status").read_stdout()
    cluster.kill_processes()


def test_check_compares_numbers_beyond_a_double(cluster):
    command = [BIN_DIRECTORY / PROGRAM, "check", LEAF_COUNT, "--trials", 1]
    process = cluster.run_process("/usr/bin/env", f"TMPDIR={cluster.directory}", *command)
    assert ": equal" in process.read_stdout()
    assert "FAILED" not in process.read_stdout()


@pytest.mark.parametrize("command", [["sequential"], CLUSTER_COMMAND], ids=["sequential", "run"])
@pytest.mark.parametrize("fault", ["sum", "map", "accumulator", "nan"])
def test_overflow_or_nan_fails_the_job(cluster, command, fault):
    process = cluster.run_process(PROGRAM, *command, 100, "--fault", fault)
    process.assert_exit_code(1)
    expected_message = "contains NaN" if fault == "nan" else "overflows the unsigned integer of 64 bits"
    assert expected_message in process.read_stderr()
