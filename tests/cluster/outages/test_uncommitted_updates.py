"""No repeated task undoes the update of a client (R220)."""

import signal

import pytest

from worker_processes import kill_process, list_pids_named


def pause_task_after_update(gated_job, initial_limit=1000):
    """Return the nodes of a job whose task has run `update_min(2)` on `limit/1`, and waits for `pause`."""
    nodes = gated_job.start_job(5)
    gated_job.client.run_operation("write", "limit/1", value=initial_limit)
    gated_job.client.run_operation("create", "pause", value=1)
    gated_job.client.run_operation("write", "gate", value=3)
    find_task_node(gated_job.cluster)
    assert gated_job.read_values(["limit/1"]) == {"limit/1": min(initial_limit, 2)}
    return nodes


def find_task_node(cluster):
    def find_members(status):
        return [member for member in status["nodes"] if member.get("oldest_task_seconds", 0) > 1]

    return cluster.get_node(find_members(cluster.wait_for_status(find_members, "the paused task"))[0])


@pytest.mark.parametrize("run_count", [1, 2], ids=["one_crash", "restart"])
@pytest.mark.parametrize("initial_limit", [1000, 1], ids=["with_effect", "without_effect"])
def test_write_waits_for_the_repeated_task(cluster, gated_job, run_count, initial_limit):
    nodes = pause_task_after_update(gated_job, initial_limit)
    client = gated_job.client
    client.send_request("write", "limit/1", value=100)
    read_id = client.send_request("read", "limit/1")
    assert client.run_operation("read", "gate") == 3
    if run_count == 1:
        cluster.kill_nodes([find_task_node(cluster)])
    else:
        gated_job.stop_nodes(nodes, signal.SIGKILL)
        gated_job.start_nodes(3)
    assert client.run_operation("read", "gate") == 3
    client.send_request("write", "pause", value=0)
    replies = [client.read_reply() for _ in range(3)]
    assert all(reply["ok"] for reply in replies)
    assert {"id": read_id, "ok": True, "value": 100} in replies
    gated_job.expected_values["limit/1"] = 100
    gated_job.run_steps(4)
    gated_job.finish_job()
    assert cluster.read_result()["statistics"]["run_count"] == run_count


def test_write_waits_for_the_task_of_a_lost_worker_process(cluster, gated_job, monkeypatch):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1")
    pause_task_after_update(gated_job)
    client = gated_job.client
    client.send_request("write", "limit/1", value=100)
    assert client.run_operation("read", "gate") == 3
    for pid in list_pids_named(find_task_node(cluster), "lifeline-worker"):
        kill_process(pid)
    client.send_request("write", "pause", value=0)
    assert all(client.read_reply()["ok"] for _ in range(2))
    gated_job.expected_values["limit/1"] = 100
    gated_job.run_steps(4)
    gated_job.finish_job()


def test_write_fails_without_effect_at_the_timeout(cluster, gated_job, start_client):
    pause_task_after_update(gated_job)
    client = start_client("--job-dir", cluster.job_directory, "--timeout-s", 3)
    client.send_request("write", "limit/1", value=100)
    assert client.read_reply()["error"] == "uncommitted_update"
    client.run_operation("write", "pause", value=0)
    gated_job.expected_values["limit/1"] = 2
    gated_job.run_steps(4)
    gated_job.finish_job()
