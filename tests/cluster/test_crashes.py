"""Exact results while nodes crash, and named errors for tasks that fail."""

import signal
import time

import pytest

from processes import wait_until
from trees import T1XXL


def exclude_nodes(nodes, excluded_nodes):
    return [node for node in nodes if node not in excluded_nodes]


def crash_and_recover(cluster, nodes, victims):
    """Return the survivors once each of them has completed more tasks."""
    cluster.signal_nodes(victims, signal.SIGKILL)
    survivors = exclude_nodes(nodes, victims)
    cluster.wait_for_progress(survivors)
    return survivors


@pytest.mark.sanitizer
def test_coordinator_crashes_repeatedly(cluster, search):
    nodes = search.start_job(5)
    for _ in range(3):
        nodes = crash_and_recover(cluster, nodes, [cluster.get_coordinator()])
    search.finish_job()
    assert cluster.list_evicted_nodes() == []


@pytest.mark.parametrize("first_rank", range(7))
def test_any_two_of_eight_nodes_crash_at_once(cluster, search, first_rank):
    """Covers all 28 pairs of ranks in id order. Joiners restore the node count after each pair."""
    nodes = search.start_job(8, worker_count=2)
    for second_rank in range(first_rank + 1, 8):
        nodes.sort(key=lambda node: node.get_node_id())
        nodes = crash_and_recover(cluster, nodes, [nodes[first_rank], nodes[second_rank]])
        nodes += cluster.start_busy_nodes(2)
        cluster.wait_for_stable_members(nodes)
    search.finish_job()
    assert cluster.list_evicted_nodes() == []


def test_node_crashes_together_with_each_backup_neighbor(cluster, search):
    nodes = search.start_job(14, worker_count=2)
    for neighbor_index in range(2):
        members = cluster.wait_for_stable_members(nodes)["nodes"]
        member = min(members, key=lambda member: len(member["backup_neighbors"]))
        victim_ids = {member["id"], member["backup_neighbors"][neighbor_index]}
        victims = [cluster.get_node(member) for member in members if member["id"] in victim_ids]
        nodes = crash_and_recover(cluster, nodes, victims)
    search.finish_job()


def start_stalled_leave(cluster, nodes):
    """Return a leaving node, and its paused backup neighbors, without which its handover cannot complete."""
    members = cluster.wait_for_stable_members(nodes)["nodes"]
    candidates = {member["id"]: member for member in members if not member["is_coordinator"]}
    # The coordinator is never paused. A leaver with few other neighbors can hand over through it alone.
    neighbors = {node_id: set(member["backup_neighbors"]) for node_id, member in candidates.items()}
    leaver_id = max(candidates, key=lambda node_id: (len(neighbors[node_id]) > len(nodes) // 2, node_id))
    leaving_node = cluster.get_node(candidates[leaver_id])
    neighbor_ids = neighbors[leaver_id] & set(candidates)
    paused_nodes = [cluster.get_node(candidates[node_id]) for node_id in neighbor_ids]
    cluster.signal_nodes(paused_nodes, signal.SIGSTOP)
    cluster.signal_nodes([leaving_node], signal.SIGTERM)
    leaving_node.wait_for_event("leaving")
    return leaving_node, paused_nodes


@pytest.mark.parametrize("victim_role", ["source", "target"])
def test_crash_in_the_middle_of_a_handover(cluster, search, victim_role):
    nodes = search.start_job(8, "--lease-ms", 10000)
    leaving_node, paused_nodes = start_stalled_leave(cluster, nodes)
    victim = leaving_node if victim_role == "source" else paused_nodes[0]
    cluster.signal_nodes([victim], signal.SIGKILL)
    assert not leaving_node.read_events("left")
    cluster.signal_nodes(exclude_nodes(paused_nodes, [victim]), signal.SIGCONT)
    cluster.assert_left(exclude_nodes([leaving_node], [victim]))
    cluster.wait_for_progress(exclude_nodes(nodes, [leaving_node, victim]))
    search.finish_job()


def test_notice_is_cut_short_at_various_times(cluster, search):
    nodes = search.start_job(6)
    interrupted_leave_count = 0
    for notice_ms in (0, 0.2, 0.5, 1, 2, 4, 8, 16):
        victim = nodes.pop(0)
        cluster.signal_nodes([victim], signal.SIGTERM)
        time.sleep(notice_ms / 1000)
        victim.send_signal(signal.SIGKILL)
        cluster.killed_nodes.append(victim)
        victim.wait_for_exit()
        interrupted_leave_count += not victim.read_events("left")
        nodes.append(cluster.start_node())
        cluster.wait_for_progress(nodes)
    assert interrupted_leave_count > 0
    search.finish_job()


def test_missed_leave_deadline_is_a_crash(cluster, search):
    nodes = search.start_job(8, "--lease-ms", 10000, "--leave-timeout-ms", 500)
    leaving_node, paused_nodes = start_stalled_leave(cluster, nodes)
    assert leaving_node.wait_for_exit(timeout_s=3) == 1
    assert "leave timeout" in leaving_node.read_stderr()
    cluster.signal_nodes(paused_nodes, signal.SIGCONT)
    cluster.wait_for_progress(exclude_nodes(nodes, [leaving_node]))
    search.finish_job(failed_nodes=[leaving_node])


def test_leave_and_crash_while_workers_are_inside_long_tasks(cluster, search):
    # The final task can block a third worker of `staying_node`.
    leaving_node, victim, staying_node, *nodes = search.start_job(6, worker_count=4)
    start_time = time.monotonic()
    for node in (leaving_node, victim, staying_node):
        search.start_long_tasks(node, 2)
    cluster.signal_nodes([leaving_node], signal.SIGTERM)
    cluster.signal_nodes([victim], signal.SIGKILL)
    cluster.assert_left([leaving_node])
    cluster.wait_for_progress([staying_node, *nodes])
    assert time.monotonic() - start_time < 10, "the leave or the recovery waited for a long task"
    search.finish_job()
    assert cluster.list_evicted_nodes() == []


def test_crash_of_the_node_that_holds_billions_of_descendants(cluster):
    """The other members have no workers, so the victim holds every pending task."""
    victim = cluster.start_node(*T1XXL.get_arguments(), worker_count=2)
    backups = cluster.start_nodes(3, worker_count=0)
    cluster.wait_for_stable_members([victim, *backups])
    cluster.wait_for_status(lambda status: status["task_count"] > 10**7, "a checkpoint")
    cluster.signal_nodes([victim], signal.SIGKILL)
    committed_task_count = cluster.wait_for_members(backups)["task_count"]
    assert 10**7 < committed_task_count < T1XXL.task_count - 10**9
    new_nodes = cluster.start_nodes(3, worker_count=3)
    cluster.wait_for_result(timeout_s=900)
    cluster.assert_finished(T1XXL.get_result())
    task_counts = [node.wait_for_event("finished")["task_count"] for node in new_nodes]
    assert min(task_counts) > 10**8 and sum(task_counts) == T1XXL.task_count - committed_task_count


def start_job_at_its_final_task(cluster, search):
    """Return the nodes by role. The coordinator has no workers, so it never runs the final task."""
    coordinator = cluster.start_node(*search.get_arguments(), worker_count=0)
    coordinator.wait_for_event("joined")
    nodes = cluster.start_busy_nodes(8)
    final_task_node = search.wait_for_final_task()
    members = cluster.wait_for_stable_members([coordinator, *nodes])["nodes"]
    assert cluster.get_coordinator() is coordinator
    others = [member for member in members if member["pid"] not in (coordinator.pid, final_task_node.pid)]
    return {
        "coordinator": coordinator,
        "final_task_node": final_task_node,
        "voter": cluster.get_node(next(member for member in others if member["is_voter"])),
        "non_voter": cluster.get_node(next(member for member in others if not member["is_voter"])),
    }


@pytest.mark.parametrize("has_connection_reset", [True, False], ids=["reset", "silent"])
@pytest.mark.parametrize("victim_role", ["coordinator", "voter", "non_voter"])
def test_crash_during_termination(cluster, search, victim_role, has_connection_reset):
    """The victim is paused before the last task ends, so the termination wave is waiting for it."""
    victim = start_job_at_its_final_task(cluster, search)[victim_role]
    cluster.signal_nodes([victim], signal.SIGSTOP)
    search.release_final_task()
    wait_until(lambda: search.read_final_task_pids("ended"), "the end of the final task")
    if has_connection_reset:
        cluster.signal_nodes([victim], signal.SIGKILL)
    cluster.assert_finished(search.get_result(), failed_nodes=[victim])
    victim.send_signal(signal.SIGKILL)


@pytest.mark.parametrize("delay_ms", [0, 1, 2, 4])
@pytest.mark.parametrize("victim_role", ["coordinator", "final_task_node"])
def test_crash_races_with_the_last_task(cluster, search, victim_role, delay_ms):
    victim = start_job_at_its_final_task(cluster, search)[victim_role]
    search.release_final_task()
    time.sleep(delay_ms / 1000)
    victim.send_signal(signal.SIGKILL)
    cluster.assert_finished(search.get_result(), failed_nodes=[victim])


def test_final_task_runs_again_after_the_crash_of_its_node(cluster, search):
    victim = start_job_at_its_final_task(cluster, search)["final_task_node"]
    cluster.signal_nodes([victim], signal.SIGKILL)
    wait_until(lambda: search.read_final_task_pids("started")[-1] != victim.pid, "the second execution")
    search.finish_job()
    assert len(search.read_final_task_pids("ended")) == 1


@pytest.mark.sanitizer
def test_exception_of_a_task_ends_every_node_without_retry(cluster, search):
    nodes = search.start_job(5, "--final-action", "throw")
    search.wait_for_final_task()
    deadline = time.monotonic() + 5
    search.release_final_task()
    for node in nodes:
        node.assert_exit_code(1, timeout_s=deadline - time.monotonic())
        assert "exception of the final task" in node.read_stderr()
    assert cluster.read_result()["state"] == "failed"
    assert len(search.read_final_task_pids("started")) == 1


def test_task_that_crashes_each_node_fails_the_job(cluster, search):
    nodes = search.start_job(10, "--final-action", "crash")
    search.wait_for_final_task()
    search.release_final_task()
    assert cluster.wait_for_result()["state"] == "failed"
    failed_nodes = [node for node in nodes if node.wait_for_exit() == 1]
    assert 2 <= len(search.read_final_task_pids("started")) <= 5
    assert len(failed_nodes) >= 5
    assert all("task_crashed" in node.read_stderr() and "SEGV" in node.read_stderr() for node in failed_nodes)


def test_unrelated_kills_of_the_nodes_that_run_one_task_do_not_fail_the_job(cluster, search):
    nodes = search.start_job(5)
    for _ in range(8):
        victim = search.wait_for_final_task()
        cluster.signal_nodes([victim], signal.SIGKILL)
        wait_until(lambda: search.read_final_task_pids("started")[-1] != victim.pid, "the next execution")
        nodes = [*exclude_nodes(nodes, [victim]), cluster.start_node()]
        cluster.wait_for_stable_members(nodes)
    search.finish_job()


def test_crash_with_unread_data_on_every_connection_does_not_wait_for_the_lease(cluster):
    cluster.program = "shared-state-search"
    arguments = ["--value-size", 100, "--sleep-us", 1000, "--lease-ms", 20_000]
    *survivors, node = cluster.start_busy_nodes(3, *arguments)
    cluster.wait_for_progress([*survivors, node])
    node.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    cluster.kill_nodes([node])
    cluster.wait_for_members(survivors, timeout_s=10)
    cluster.kill_processes()
