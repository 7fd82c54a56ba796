"""More nodes fail, leave or stop at once than the backups cover."""

import shutil
import signal
import time

import pytest

LEASE_S = 2.0
OUTAGE_S = 60

ignore_temporary_files = shutil.ignore_patterns(".*", "pending-*")


def select_replica_set(cluster):
    """Return a member and its backup neighbors, such that a majority of the voters is not among them."""
    members = {member["id"]: member for member in cluster.get_status()["nodes"]}
    groups = [[members[id] for id in [key, *member["backup_neighbors"]]] for key, member in members.items()]
    group = min(groups, key=lambda group: sum(member["is_voter"] for member in group))
    assert len(group) >= 3 and sum(member["is_voter"] for member in group) <= 3, group
    return [cluster.get_node(member) for member in group]


def finish_resumed_job(search, nodes, saved_task_count, failed_nodes=()):
    """Assert the exact result in run 2, in which `nodes` did not repeat `saved_task_count` tasks."""
    search.cluster.wait_for_status(lambda status: status["run_count"] == 2, "the second run")
    search.cluster.wait_for_progress(nodes)
    search.finish_job(failed_nodes, run_count=2)
    executed_task_count = sum(node.read_events("finished")[0]["task_count"] for node in nodes)
    assert 0 < saved_task_count <= search.task_count - executed_task_count


def test_whole_job_is_stopped_for_a_minute(cluster, search):
    nodes = search.start_job(9)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    time.sleep(OUTAGE_S)
    cluster.signal_nodes(nodes, signal.SIGCONT)
    time.sleep(2 * LEASE_S)
    cluster.wait_for_progress(nodes)
    search.finish_job()
    assert cluster.list_evicted_nodes() == []


def test_all_nodes_leave_and_replacements_arrive_during_the_notice(cluster, search):
    old_nodes = search.start_job(9)
    cluster.signal_nodes(old_nodes, signal.SIGTERM)
    time.sleep(3)
    new_nodes = cluster.start_nodes(4)
    cluster.assert_left(old_nodes)
    cluster.wait_for_progress(new_nodes)
    search.finish_job()


def test_all_nodes_leave_and_none_arrives_for_a_minute(cluster, search):
    old_nodes = search.start_job(9)
    saved_task_count = cluster.get_status()["task_count"]
    cluster.signal_nodes(old_nodes, signal.SIGTERM)
    notice_deadline = time.monotonic() + 10
    exit_codes = {node.wait_for_exit(notice_deadline - time.monotonic()) for node in old_nodes}
    assert 75 in exit_codes and exit_codes <= {0, 75}
    time.sleep(OUTAGE_S)
    assert cluster.get_status()["state"] == "suspended"
    finish_resumed_job(search, cluster.start_nodes(4), saved_task_count, failed_nodes=old_nodes)


def test_whole_replica_set_is_killed(cluster, search):
    nodes = search.start_job(15)
    saved_task_count = cluster.take_snapshot()
    victims = select_replica_set(cluster)
    cluster.kill_nodes(victims)
    finish_resumed_job(search, [node for node in nodes if node not in victims], saved_task_count)
    assert any("shard_lost" in event["detail"] for node in nodes for event in node.read_events("restarted"))


@pytest.mark.sanitizer
def test_frozen_replicas_return_and_the_run_continues(cluster, search):
    nodes = search.start_job(15, worker_count=2)
    victims = select_replica_set(cluster)
    cluster.signal_nodes(victims, signal.SIGSTOP)
    status = cluster.wait_for_members(node for node in nodes if node not in victims)
    cluster.wait_for_status(lambda status: status["unreported_shard_count"] > 0, "an unavailable shard")
    task_count = cluster.wait_for_status(lambda _: True, "a status")["task_count"]
    cluster.wait_for_status(lambda status: status["task_count"] > task_count, "progress of the other shards")
    assert status["run_count"] == 1
    cluster.signal_nodes(victims, signal.SIGCONT)
    cluster.wait_for_progress(nodes)
    search.finish_job()


@pytest.mark.parametrize("first_survivor_index", [0, 6])
def test_two_thirds_of_the_nodes_are_killed(cluster, search, first_survivor_index):
    nodes = search.start_job(9)
    saved_task_count = cluster.take_snapshot()
    survivors = nodes[first_survivor_index:][:3]
    cluster.kill_nodes([node for node in nodes if node not in survivors])
    finish_resumed_job(search, survivors, saved_task_count)


@pytest.mark.parametrize("new_node_count", [1, 11])
def test_killed_job_repeats_at_most_one_snapshot_interval(cluster, search, new_node_count):
    interval_s = 5
    nodes = search.start_job(6, "--snapshot-interval-s", interval_s)
    time.sleep(1.7 * interval_s)
    saved_task_count = cluster.get_status()["task_count"]
    time.sleep(interval_s)
    cluster.kill_nodes(nodes)
    finish_resumed_job(search, cluster.start_nodes(new_node_count), saved_task_count)


@pytest.mark.parametrize("rack_index", [0, 2])
def test_killed_rack_needs_no_restart(cluster, search, rack_index):
    """The racks join one after the other, so rack 0 starts with all votes and all replicas."""
    racks = [
        cluster.start_busy_nodes(5, *search.get_arguments(), "--failure-domain", f"rack-{index}")
        for index in range(3)
    ]
    cluster.wait_for_progress(cluster.nodes)
    time.sleep(LEASE_S)
    cluster.kill_nodes(racks.pop(rack_index))
    cluster.wait_for_progress(racks[0] + racks[1])
    search.finish_job()


@pytest.mark.parametrize("directory_kind", ["empty", "old"])
def test_node_with_a_seed_and_its_own_directory_changes_nothing(cluster, search, directory_kind):
    old_nodes = search.start_job(3)
    cluster.take_snapshot()
    private_directory = cluster.directory / "private"
    if directory_kind == "old":
        shutil.copytree(cluster.job_directory, private_directory, ignore=ignore_temporary_files)
    time.sleep(1)
    saved_task_count = cluster.take_snapshot()
    cluster.kill_nodes(old_nodes)
    nodes = cluster.start_busy_nodes(3)
    seed = nodes[0].read_events("listening")[-1]["detail"]
    options = ["--seed", seed, "--token-file", cluster.job_directory / "token"]
    nodes.append(cluster.start_node(*options, "--job-dir", private_directory))
    finish_resumed_job(search, nodes, saved_task_count)
    assert (private_directory / "result.json").exists()


def test_node_with_an_old_copy_of_the_directory_corrupts_no_snapshot(cluster, search):
    """The copy names the live members and has the token, but files written to it never reach the others."""
    nodes = search.start_job(3)
    cluster.take_snapshot()
    old_directory = cluster.directory / "old"
    shutil.copytree(cluster.job_directory, old_directory, ignore=ignore_temporary_files)
    time.sleep(2)
    stale_node = cluster.start_node("--job-dir", old_directory)
    stale_node.assert_exit_code(1)
    assert "is not the directory" in stale_node.read_stderr()
    cluster.wait_for_progress(nodes)
    saved_task_count = [cluster.take_snapshot() for _ in range(3)][-1]
    cluster.kill_nodes(nodes)
    finish_resumed_job(search, cluster.start_nodes(3), saved_task_count, failed_nodes=[stale_node])
