"""`APP check` accepts a correct search and rejects faulty ones."""

import re

import pytest

from processes import BIN_DIRECTORY
from scripted_job import select_typed_search

# The leaves sleep, so the search takes as long on any number of cores.
SLOW_PROBLEM = [32_000, "--sleep-us", 6000, "--schedule-duration-ms", 400]


def run_check(cluster, *arguments):
    program = BIN_DIRECTORY / "lifeline-leaf-search"
    return cluster.run_process("/usr/bin/env", f"TMPDIR={cluster.directory}", program, "check", *arguments)


def test_correct_search_passes_after_real_faults(cluster):
    process = run_check(cluster, *SLOW_PROBLEM)
    process.assert_exit_code(0)
    match = re.search(r"PASSED: .* after (\d+) crashes", process.read_stdout())
    assert match and int(match[1]) > 0
    assert sum(map(int, re.findall(r"interrupted joins: (\d+)", process.read_stdout()))) > 0
    assert len(set(re.findall(r"--schedule-seed (\d+)", process.read_stdout()))) == 3
    assert not list(cluster.directory.glob("lifeline-check-*"))


@pytest.mark.parametrize(
    ("defect", "expected_message"),
    [
        ("global", "result/harmonic_sum is "),
        ("combine", "result/order_hash is "),
        ("global-emit", "the 32000 emitted solutions differ from the 32000 of the sequential search"),
    ],
)
def test_faulty_search_fails(cluster, defect, expected_message):
    process = run_check(cluster, *SLOW_PROBLEM, "--defect", defect)
    process.assert_exit_code(1)
    assert f"FAILED: {expected_message}" in process.read_stdout()
    assert ("No global reference causes it" in process.read_stdout()) == defect.startswith("global")


def test_ignored_field_may_differ(cluster):
    process = run_check(cluster, *SLOW_PROBLEM, "--defect", "combine", "--ignore-field", "order_hash")
    process.assert_exit_code(0)


def test_printed_options_repeat_the_schedule(cluster):
    def run_failing_check(*options):
        process = run_check(cluster, 6400, "--sleep-us", 5000, "--defect", "combine", *options)
        process.assert_exit_code(1)
        match = re.search(r"add: (.*)\n.* are in (.*)", process.read_stdout())
        assert match
        return match[1].split(), (cluster.directory / match[2] / "schedule.txt").read_text()

    options, schedule = run_failing_check()
    assert "crash 1" in schedule
    assert run_failing_check(*options) == (options, schedule)
    other_seed = int(options[options.index("--schedule-seed") + 1]) + 1
    assert run_failing_check(*options, "--schedule-seed", other_seed)[1].splitlines()[1:] != (
        schedule.splitlines()[1:]
    )


def test_short_search_is_inconclusive(cluster):
    process = run_check(cluster, 1)
    process.assert_exit_code(2)
    assert "INCONCLUSIVE" in process.read_stdout()
    assert "too short" in process.read_stdout()
    assert process.read_stderr() == ""


def test_rollback_check_accepts_branch_and_bound_with_optional_keys(cluster):
    select_typed_search(cluster, "keyed_chain")
    for seed in range(1, 9):
        process = cluster.run_process(cluster.program, "sequential", "--roll-back", "task", 2, seed)
        assert "a repeated task has called" not in process.read_stderr(), process.read_stderr()
        process.assert_exit_code(0)
