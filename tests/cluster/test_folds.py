"""The skeleton `Fold` on real processes."""

import json
import signal

import pytest

from processes import BIN_DIRECTORY

PROGRAM = "fold-search"


def count_by_transfer_matrix(width, height):
    rows = [row for row in range(2**width) if row & row << 1 == 0]
    counts = {0: 1}
    for _ in range(height):
        counts = {row: sum(count for last, count in counts.items() if last & row == 0) for row in rows}
    return sum(counts.values())


def run_oracle(cluster):
    value, state_count = map(int, cluster.run_process(PROGRAM, "oracle").read_stdout().split())
    return value, state_count


@pytest.mark.parametrize("command", [["sequential"], ["run", "--nodes", 3, "--workers", 2]])
@pytest.mark.parametrize("problem", ["1 1", "1 20", "7 6", "8 8 --memoize", "1 64 --memoize"])
def test_example_agrees_with_a_transfer_matrix(cluster, command, problem):
    process = cluster.run_process("lattice_gas", *command, *problem.split(), "--json")
    process.assert_exit_code(0)
    expected_count = count_by_transfer_matrix(*map(int, problem.split()[:2]))
    assert json.loads(process.read_stdout())["result"] == expected_count


@pytest.mark.parametrize("mode", ["plain", pytest.param("memo", marks=pytest.mark.sanitizer), "processes"])
def test_value_survives_a_crash_a_leave_and_a_suspension(cluster, monkeypatch, mode):
    options = ["--memoize"] if mode == "memo" else []
    expected_value, state_count = run_oracle(cluster)
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1" if mode == "processes" else "0")
    cluster.program = PROGRAM
    nodes = cluster.start_busy_nodes(4, "--sleep-us", 15_000, *options)
    cluster.wait_for_stable_members(nodes)
    cluster.kill_nodes(nodes[:1])
    cluster.wait_for_progress(nodes[1:])
    cluster.signal_nodes(nodes[1:2], signal.SIGTERM)
    nodes[1].assert_exit_code(0)
    cluster.suspend_and_finish_on_new_nodes(nodes[2:])
    document = cluster.read_result()
    assert document["result"] == expected_value
    assert (document["statistics"]["task_count"] == state_count) == (not options)


@pytest.mark.parametrize("options", [[], ["--memoize"]], ids=["plain", "memo"])
def test_check_passes(cluster, options):
    command = [f"TMPDIR={cluster.directory}", BIN_DIRECTORY / PROGRAM, "check", "--trials", 1]
    process = cluster.run_process("/usr/bin/env", *command, "--sleep-us", 30, *options)
    assert "every task repeated: equal" in process.read_stdout()
    # On a busy machine the search may end before a crash, which is inconclusive.
    assert process.get_exit_code() == 0 or "INCONCLUSIVE" in process.read_stdout()
