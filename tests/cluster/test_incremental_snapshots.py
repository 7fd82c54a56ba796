"""A snapshot links the files of the one before its predecessor, and writes only what has changed."""

import os
import shutil

import pytest

from processes import BIN_DIRECTORY, wait_until
from state_search import StateSearch


def save_unchanged_table(cluster, entry_count=40_000, value_size=1000):
    """Return a running job whose two snapshots reuse most of a table."""
    state = StateSearch(cluster, entry_count, value_size)
    state.start_job(3, "--snapshot-interval-s", 0)
    for _ in range(12):  # A move of a shard makes its next two writes complete.
        cluster.take_snapshot()
        if all(compute_written_share(path) < 0.05 for path in state.list_snapshots()[-2:]):
            return state
    pytest.fail("the snapshots write the unchanged table again")


@pytest.fixture(name="state")
def kill_job_with_unchanged_table(cluster):
    state = save_unchanged_table(cluster)
    cluster.kill_nodes(cluster.nodes)
    return state


def compute_written_share(snapshot_path):
    def sum_sizes(pattern):
        return sum(path.stat().st_size for path in snapshot_path.glob(pattern))

    return sum_sizes("node-*") / sum_sizes("*")


def resume_job(cluster, state):
    """Return the message about the restart."""
    nodes = cluster.start_nodes(2, worker_count=1)
    state.finish_job(nodes)
    return state.list_events("restarted")[-1]["detail"]


def test_copy_of_the_latest_snapshot_needs_no_other(cluster, state):
    latest_path = state.list_snapshots()[-1]
    other_names = [path.name for path in latest_path.parent.glob("snapshot-*") if path != latest_path]
    cluster.job_directory = shutil.copytree(
        cluster.job_directory, cluster.directory / "copy", ignore=shutil.ignore_patterns(*other_names)
    )
    assert latest_path.name.replace("-", " ") in resume_job(cluster, state)


def test_damage_to_a_reused_file_leaves_the_previous_snapshot_intact(cluster, state):
    previous_path, latest_path = state.list_snapshots()[-2:]
    for path in latest_path.glob("base-*"):
        os.truncate(path, 100)
    assert previous_path.name.replace("-", " ") in resume_job(cluster, state)


def test_table_of_small_entries_is_reused(cluster):
    state = save_unchanged_table(cluster, 1_000_000, 8)
    cluster.kill_nodes(cluster.nodes)
    assert state.list_snapshots()[-1].name.replace("-", " ") in resume_job(cluster, state)


@pytest.mark.parametrize("is_deleted", [True, False])
def test_running_job_inherits_no_damaged_file(cluster, is_deleted):
    state = save_unchanged_table(cluster)
    for path in cluster.job_directory.glob("run-1/snapshot-*/base-*"):
        path.unlink() if is_deleted else os.truncate(path, 100)
    damaged_paths = state.list_snapshots()
    cluster.run_tool("snapshot")
    wait_until(lambda: state.list_snapshots()[-1] not in damaged_paths, "the retry of the snapshot")
    cluster.kill_nodes(cluster.nodes)
    assert state.list_snapshots()[-1].name.replace("-", " ") in resume_job(cluster, state)


def test_snapshots_need_no_hard_link_between_directories(cluster):
    (cluster.directory / "local-links").touch()
    cluster.program = "lifeline-table-search"
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libfile-faults.so'}"]
    cluster.command_prefix += [f"FILE_FAULT_DIRECTORY={cluster.directory}"]
    key_count = 2000
    arguments = ["--key-count", key_count, "--value-size", 4000, "--sleep-us", 10_000, "--control", "release"]
    node = cluster.start_node(*arguments, worker_count=1)
    cluster.wait_for_status(lambda status: status["nodes"][0]["object_count"] >= key_count, "the table")

    def has_base_files():
        cluster.take_snapshot()
        assert not node.read_events("snapshot_failed")
        paths = list(cluster.job_directory.glob("run-1/snapshot-*/base-*"))
        return len({path.parent for path in paths}) >= 2

    wait_until(has_base_files, "two snapshots that reuse earlier files")
    cluster.kill_nodes([node])
    (cluster.directory / "release").touch()
    successor = cluster.start_node()
    assert cluster.wait_for_result()["result"] == 3 * key_count
    assert "from snapshot" in successor.read_stderr() and not successor.read_events("snapshot_damaged")
