"""The task shards of departed nodes are deleted, and their tasks, results and counters are kept."""

import signal

import pytest


def wait_for_shard_count(cluster, shard_count):
    return cluster.wait_for_status(
        lambda status: status["task_shard_count"] == shard_count, f"{shard_count} task shards"
    )


def measure_snapshot_size(cluster):
    cluster.take_snapshot()
    directory = cluster.job_directory / "run-1" / f"snapshot-{cluster.get_status()['latest_snapshot']}"
    return sum(path.stat().st_size for path in directory.iterdir())


@pytest.mark.sanitizer
def test_shards_and_snapshots_follow_a_shrink_and_a_resume_on_fewer_nodes(cluster, search):
    nodes = search.start_job(1) + cluster.start_busy_nodes(9)
    cluster.wait_for_stable_members(nodes)
    peak_size = measure_snapshot_size(cluster)
    task_count = wait_for_shard_count(cluster, 10)["task_count"]
    cluster.signal_nodes(nodes[-1:], signal.SIGKILL)
    cluster.remove_nodes(nodes[3:-1])
    assert wait_for_shard_count(cluster, 3)["task_count"] >= task_count
    assert measure_snapshot_size(cluster) < peak_size

    cluster.kill_nodes(nodes[:3])
    cluster.start_busy_nodes(1)
    assert wait_for_shard_count(cluster, 1)["task_count"] >= task_count
    search.finish_job(run_count=2)


def test_root_shard_outlives_its_owner(cluster, search):
    founders = search.start_job(1)
    cluster.start_busy_nodes(2)
    cluster.remove_nodes(founders)
    cluster.remove_nodes(cluster.start_busy_nodes(1))
    wait_for_shard_count(cluster, 3)
    search.finish_job()
