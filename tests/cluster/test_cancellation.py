"""`lifeline cancel` saves a final snapshot if it can, and ends the job in any case."""

import pytest

from state_search import StateSearch


@pytest.fixture(name="state")
def create_state_search(cluster):
    return StateSearch(cluster, entry_count=100, value_size=10_000)


def cancel_job(cluster, nodes, *arguments):
    cluster.run_tool("cancel", *arguments).assert_exit_code(0)
    for node in nodes:
        node.assert_exit_code(1)
    assert cluster.read_result()["state"] == "cancelled"


def test_restart_of_a_cancelled_job_repeats_no_committed_task(cluster, state):
    nodes = state.start_job(3, "--snapshot-interval-s", 3600)
    cancel_job(cluster, nodes)
    assert len(state.list_snapshots()) == 1
    cluster.run_tool("restart").assert_exit_code(0)
    node = cluster.start_node()
    state.finish_job([node])
    assert "from snapshot 1 of run 1" in node.read_stderr()


@pytest.mark.parametrize("fault", ["full", "slow"])
def test_job_is_cancelled_although_no_snapshot_can_be_saved(cluster, state, fault):
    if fault == "full":
        state.full_disk_path.touch()
    else:
        state.set_limits(bytes_per_second=1000)
    nodes = state.start_job(3, "--snapshot-interval-s", 3600)
    cancel_job(cluster, nodes, "--timeout-s", 8 if fault == "slow" else 3600)
    assert not state.list_snapshots()
