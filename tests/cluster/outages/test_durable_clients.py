"""Whatever ends a run, one new node resumes the job with everything that its clients were told."""

import concurrent.futures
import os
import random
import signal
import threading
import time

import pytest

from object_job import ObjectJob
from processes import wait_until

SEED = int(os.environ.get("LIFELINE_FAULT_SEED", 1))


def kill_all_nodes(job, nodes):
    job.cluster.kill_nodes(nodes)


def kill_successors_too(job, nodes):
    for event in ["founded", "first_task"]:
        job.cluster.kill_nodes(nodes)
        nodes = job.start_nodes(1)
        nodes[0].wait_for_event(event)
    job.cluster.kill_nodes(nodes)


def leave_on_full_disk(job, nodes):
    job.full_disk_path.touch()
    job.stop_nodes(nodes, signal.SIGTERM)
    job.full_disk_path.unlink()


def cancel_and_reopen(job, nodes):
    job.cluster.run_tool("cancel").assert_exit_code(0)
    for node in nodes:
        node.assert_exit_code(1)
    restart = job.cluster.run_tool("restart")
    restart.assert_exit_code(0)
    assert restart.read_stderr() == ""


@pytest.mark.parametrize(
    "end_run", [kill_all_nodes, kill_successors_too, leave_on_full_disk, cancel_and_reopen]
)
def test_end_of_a_run_takes_back_no_reply(gated_job, end_run):
    nodes = gated_job.start_job(3)
    gated_job.update_job_objects()
    gated_job.update_client_registers()
    end_run(gated_job, nodes)
    (node,) = gated_job.start_nodes(1)
    node.wait_for_event("founded")
    gated_job.finish_job()
    assert "warning" not in node.read_stderr()


def test_kill_of_most_voters_takes_back_no_reply(cluster, gated_job):
    gated_job.start_job(7)
    gated_job.update_client_registers()
    voters = [cluster.get_node(member) for member in cluster.get_status()["nodes"] if member["is_voter"]]
    cluster.kill_nodes(voters[: len(voters) // 2 + 1])
    gated_job.finish_job()
    assert cluster.read_result()["statistics"]["run_count"] > 1


def test_client_with_default_options_outlasts_the_default_recovery_timeout(cluster, start_client):
    job = ObjectJob(cluster)
    nodes = job.start_nodes(3)
    client = start_client()
    client.run_operation("create", "x", value=10)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    client.send_request("fetch_add", "x", value=1)
    cluster.start_node(*job.arguments, worker_count=1)
    assert client.read_reply(timeout_s=90).get("value") == 10
    assert client.run_operation("read", "x") == 11
    cluster.kill_nodes(cluster.nodes)


def test_kill_of_all_replicas_of_a_chosen_home_takes_back_no_reply(cluster, gated_job):
    nodes = gated_job.start_job(8)
    home_id = nodes[-1].get_node_id()
    gated_job.update_client_registers(home=home_id)
    members = cluster.wait_for_stable_members(nodes)["nodes"]
    (home,) = (member for member in members if member["id"] == home_id)
    replica_ids = max(home["object_shards"], key=lambda shard: shard["index"])["replicas"]
    cluster.kill_nodes([node for node in nodes if node.get_node_id() in replica_ids])
    gated_job.finish_job()
    assert cluster.read_result()["statistics"]["run_count"] > 1


def test_paused_run_acknowledges_nothing_after_its_successor_has_started(cluster, gated_job, start_client):
    """The old client knows only the old run, which is intact and has its request when it continues."""
    old_nodes = gated_job.start_job(3)
    gated_job.update_client_registers()
    seed_options = ["--seed", old_nodes[0].get_address(), "--token-file", cluster.job_directory / "token"]
    old_client = start_client(*seed_options, "--timeout-s", 120)
    old_client.run_operation("write", "x/0", value=15)
    cluster.signal_nodes(old_nodes, signal.SIGSTOP)
    old_client.send_request("fetch_add", "x/0", value=1)
    gated_job.start_nodes(1)
    gated_job.assert_values_are_kept()
    gated_job.update_register("x/0", "write", {"value": 1000}, expected_value=1001)
    cluster.signal_nodes(old_nodes, signal.SIGCONT)
    assert old_client.read_reply().get("value") == 1000
    gated_job.finish_job()


@pytest.mark.parametrize("signal_number", [None, signal.SIGKILL, signal.SIGTERM, signal.SIGINT])
def test_update_waits_for_a_full_disk_and_takes_effect_once(cluster, gated_job, signal_number):
    gated_job.faulty_path_text = "/log-"
    nodes = gated_job.start_job(3)
    gated_job.update_client_registers()
    gated_job.full_disk_path.touch()
    gated_job.client.send_request("fetch_add", "x/0", value=1)
    wait_until(lambda: any("No space left" in node.read_stderr() for node in nodes), "a warning")
    task_count = cluster.get_status()["task_count"]
    cluster.wait_for_status(lambda status: status["task_count"] > task_count + 50, "further tasks")
    assert gated_job.client.read_reply(timeout_s=0) is None
    if signal_number:
        gated_job.stop_nodes(nodes, signal_number)
        time.sleep(0.5)  # The client finds no member meanwhile.
    gated_job.full_disk_path.unlink()
    gated_job.start_nodes(1)
    assert gated_job.client.read_reply().get("value") == 15
    gated_job.expected_values["x/0"] = 16
    gated_job.finish_job()


def test_read_of_unsaved_work_waits_for_a_snapshot_and_delays_no_monitor(cluster, gated_job, start_client):
    gated_job.faulty_path_text = "/snapshot-"
    gated_job.start_job(3)
    wait_until(lambda: gated_job.read_values(["attempts"])["attempts"] != "not_found", "a committed task")
    gated_job.full_disk_path.touch()
    monitor = start_client("--job-dir", cluster.job_directory, "--monitor")
    attempt_count = monitor.run_operation("read", "attempts")
    wait_until(lambda: monitor.run_operation("read", "attempts") > attempt_count, "an unsaved task")
    gated_job.client.send_request("read", "attempts")
    assert gated_job.client.read_reply(timeout_s=1) is None
    monitor.run_operation("read", "attempts")
    gated_job.full_disk_path.unlink()
    assert gated_job.client.read_reply()["value"] > attempt_count
    gated_job.finish_job()


def test_result_releases_the_reply_that_no_snapshot_can(gated_job):
    """The log cannot be written, and the write of `gate` makes the job finish."""
    gated_job.faulty_path_text = "/log-"
    gated_job.start_job(3)
    gated_job.run_steps(4)
    gated_job.full_disk_path.touch()
    gated_job.client.run_operation("write", "gate", value=5)
    assert gated_job.cluster.read_result()["state"] == "finished"


def inject_random_fault(cluster, start_nodes, generator):
    """Kill some or all nodes, possibly during their leave, and start others."""
    nodes = [node for node in cluster.nodes if node.is_running()]
    victims = generator.sample(nodes, generator.choice([len(nodes), generator.randint(1, len(nodes))]))
    for signal_number in generator.choice([[signal.SIGKILL], [signal.SIGTERM, signal.SIGKILL]]):
        for node in victims:
            node.send_signal(signal_number)
        time.sleep(generator.choice([0.002, 0.01, 0.05]))
    for node in victims:
        node.wait_for_exit()
    start_nodes(max(1, generator.choice([1, 3, 5]) - len(nodes) + len(victims)))


@pytest.mark.sanitizer
def test_random_kills_take_back_no_read_of_what_tasks_have_added(cluster, gated_job, start_client):
    """Each client alternates between its own counter and the accumulator `attempts`."""
    gated_job.faulty_path_text = None
    gated_job.start_job(3)
    gated_job.run_steps(1)
    wait_until(lambda: gated_job.read_values(["attempts"])["attempts"] != "not_found", "a committed task")
    reply_counts, stop_event = [0] * 3, threading.Event()

    def run_client(index):
        client = start_client("--job-dir", cluster.job_directory, "--timeout-s", 120)
        client.run_operation("create", f"counter/{index}", value=0)
        attempt_count = 0
        while not stop_event.is_set():
            assert client.run_operation("fetch_add", f"counter/{index}", value=1) == reply_counts[index]
            previous_count, attempt_count = attempt_count, client.run_operation("read", "attempts")
            assert attempt_count >= previous_count
            reply_counts[index] += 1

    def wait_for_replies():
        expected_count = max(reply_counts) + 2
        wait_until(lambda: min(reply_counts) >= expected_count or any(f.done() for f in futures), "replies")

    generator = random.Random(SEED)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        futures = [executor.submit(run_client, index) for index in range(len(reply_counts))]
        try:
            for _ in range(5):
                wait_for_replies()
                inject_random_fault(cluster, gated_job.start_nodes, generator)
            wait_for_replies()
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    gated_job.expected_values |= {f"counter/{index}": count for index, count in enumerate(reply_counts)}
    gated_job.finish_job()


def test_pipelined_operations_stay_linearizable_through_random_kills(cluster):
    job = ObjectJob(cluster, object_count=2000)
    job.arguments += ["--recovery-timeout-s", 6, "--snapshot-interval-s", 1]
    job.start_nodes(3)
    job.run_tool("create")
    job.start_file = cluster.directory / "start-clients"  # A restart does take back the updates of tasks.
    job.start_load(1, batch_size=16)

    def start_nodes(node_count):
        cluster.start_nodes(node_count, *job.arguments, worker_count=1)

    generator = random.Random(SEED)
    for _ in range(5):
        expected_count = job.get_invocation_count() + generator.randrange(2000, 20_000)
        wait_until(lambda: job.get_invocation_count() > expected_count, "further operations")
        inject_random_fault(cluster, start_nodes, generator)
    job.finish_load()
    assert cluster.wait_for_status(bool, "a running job")["run_count"] > 1
    job.run_tool("check", "--history", job.history_directory)
    cluster.kill_processes()
