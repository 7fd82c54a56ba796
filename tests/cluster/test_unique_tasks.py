"""Of all tasks spawned with one key, exactly one runs: through churn, crashes and a restart."""

import pytest

STATE_COUNT = 400_000
# The tasks sleep for 20 s in all.
ARGUMENTS = [STATE_COUNT, "--sleep-period", 20, "--lease-ms", 1000, "--checkpoint-interval-ms", 100]


def compute_result(state_count):
    return {"state_count": state_count, "checksum": state_count * (state_count - 1) // 2}


@pytest.mark.sanitizer
@pytest.mark.parametrize("operation", ["word", "long-key"])
def test_closure_is_exact_through_churn_and_a_crash(cluster, operation):
    cluster.program = "closure-benchmark"
    arguments = [*ARGUMENTS, "--operation", operation]
    nodes = cluster.start_busy_nodes(3, *arguments, worker_count=1)
    nodes += cluster.start_busy_nodes(2, *arguments, worker_count=1)
    cluster.wait_for_stable_members(nodes)
    cluster.kill_nodes(nodes[:1])
    cluster.remove_nodes(nodes[1:2])
    cluster.start_nodes(2, *arguments, worker_count=8)
    cluster.assert_finished(compute_result(STATE_COUNT))


@pytest.mark.parametrize("operation", ["separate-task", "cost"])
def test_closure_is_exact_after_a_restart_from_a_snapshot(cluster, operation):
    cluster.program = "closure-benchmark"
    arguments = [*ARGUMENTS, "--operation", operation]
    nodes = cluster.start_busy_nodes(3, *arguments, worker_count=1)
    cluster.take_snapshot()
    cluster.kill_nodes(nodes)
    cluster.start_nodes(2, *arguments, worker_count=8)
    cluster.assert_finished(compute_result(STATE_COUNT), run_count=2)


@pytest.mark.parametrize("options", [["--zipf"], ["--level-width", 1000]])
def test_closure_is_exact_at_full_speed(cluster, options):
    cluster.program = "closure-benchmark"
    cluster.start_launcher(1_000_000, *options, "--nodes", 3, "--workers", 2).assert_exit_code(0)
    cluster.assert_finished(compute_result(1_000_000))


def test_sliding_puzzle_has_its_published_count(cluster):
    cluster.program = "sliding_puzzle"
    cluster.start_launcher(3, 3, "--nodes", 2, "--workers", 2).assert_exit_code(0)
    assert cluster.read_result()["result"] == 181_440
