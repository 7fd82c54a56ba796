"""Global references on real processes, while their homes leave, crash, pause and are cut off."""

import contextlib
import json
import signal
import struct

import pytest

from object_job import ObjectJob
from processes import wait_until
from proxy import ProxyNetwork


def wait_for_operations(job, operation_count=20_000):
    target_count = job.get_invocation_count() + operation_count
    wait_until(lambda: job.get_invocation_count() >= target_count, f"{operation_count} more operations")


def start_loaded_home(job, nodes, operation_count=0):
    home = next(node for node in nodes if node is not job.cluster.get_coordinator())
    job.run_tool("create", "--home", home.get_node_id())
    assert job.find_home(job.object_count) is home
    job.start_load(operation_count)
    wait_for_operations(job, 3 * job.object_count)
    return home


def test_relocation_under_load_and_crash_of_the_new_home(cluster, record_property):
    job = ObjectJob(cluster)
    nodes = job.start_nodes(6)
    home = start_loaded_home(job, nodes, operation_count=1_000_000)
    cluster.remove_nodes([home])
    wait_for_operations(job)
    cluster.signal_nodes([job.find_home(job.object_count)], signal.SIGKILL)
    wait_for_operations(job)
    job.find_home(job.object_count)
    job.finish_load()
    report = job.finish_job()
    record_property("max_wait_ms", report["max_wait_ns"] / 1e6)
    assert report["reply_count"] >= 1_000_000
    assert len(list(job.history_directory.iterdir())) > len(job.clients), "no task recorded an operation"


def test_writes_race_the_updates_of_tasks_during_a_relocation(cluster):
    job = ObjectJob(cluster, object_count=500)
    job.arguments.append("--update-min")
    nodes = job.start_nodes(5)
    cluster.remove_nodes([start_loaded_home(job, nodes)])
    wait_for_operations(job)
    job.finish_load()
    job.finish_job()


@pytest.mark.sanitizer
def test_home_paused_past_its_lease(cluster):
    job = ObjectJob(cluster, object_count=500)
    nodes = job.start_nodes(5)
    home = start_loaded_home(job, nodes)
    cluster.signal_nodes([home], signal.SIGSTOP)
    cluster.wait_for_members(node for node in nodes if node is not home)
    wait_for_operations(job)
    cluster.signal_nodes([home], signal.SIGCONT)
    home.wait_for_event("fenced")
    cluster.wait_for_progress(nodes)
    job.finish_load()
    job.finish_job()


def test_home_that_is_cut_off_answers_no_read(cluster):
    """The home's own task, and clients, still reach it after the others have deposed it."""
    job = ObjectJob(cluster, object_count=500)
    with contextlib.closing(ProxyNetwork(cluster)) as network:
        nodes = [network.start_node(*job.arguments) for _ in range(5)]
        cluster.wait_for_progress(nodes)
        home = start_loaded_home(job, nodes)
        address = home.get_address()
        peers = [node for node in nodes if node is not home]
        network.set_broken_links([link for peer in peers for link in [(home, peer), (peer, home)]])
        wait_until(lambda: any(peer.read_events("evicted") for peer in peers), "the eviction of the home")
        wait_for_operations(job)
        seed_options = ["--seed", address, "--token-file", cluster.job_directory / "token"]
        job.run_client([{"op": "fetch_add", "name": "x/0", "value": 0}])
        (before,) = job.run_client([{"op": "read", "name": "x/0"}])
        (after,) = job.run_client([{"op": "read", "name": "x/0"}], "--monitor", *seed_options)
        assert after["value"] >= before["value"]
        network.set_broken_links([])
        cluster.wait_for_progress(nodes)
        job.finish_load()
        job.finish_job()


@pytest.mark.parametrize("role", ["leaver", "new_home", "target"])
@pytest.mark.parametrize("view_count", [0, 1, 2, 3])
def test_crash_during_a_move(cluster, role, view_count):
    """The crash follows the notice by `view_count` views. The simulator crashes at every message."""
    job = ObjectJob(cluster, object_count=500)
    nodes = job.start_nodes(5)
    home = start_loaded_home(job, nodes)
    blob_options = ["--objects", 256, "--value-size", 256 << 10]
    job.run_tool("create-blobs", "--home", home.get_node_id(), "--batch-size", 16, *blob_options)
    shards = next(node for node in cluster.get_status()["nodes"] if node["pid"] == home.pid)["object_shards"]
    backup_ids = shards[-1]["replicas"][1:]
    others = [node for node in nodes if node is not home]
    victim = {
        "leaver": home,
        "new_home": next(node for node in others if node.get_node_id() == backup_ids[0]),
        "target": next(node for node in others if node.get_node_id() not in backup_ids),
    }[role]

    def count_views():
        return sum(len(node.read_events("view_changed")) for node in nodes)

    target_count = count_views() + view_count
    cluster.signal_nodes([home], signal.SIGTERM)
    while count_views() < target_count and home.is_running():
        pass
    victim.send_signal(signal.SIGKILL)
    cluster.killed_nodes.append(victim)
    cluster.wait_for_stable_members([node for node in others if node is not victim])
    wait_for_operations(job)
    job.run_tool("verify-blobs", *blob_options)
    job.finish_load()
    job.finish_job()


@pytest.mark.parametrize("fault", ["stale read", "repeated update"])
def test_checker_detects_a_fault_in_a_real_history(cluster, fault):
    job = ObjectJob(cluster, object_count=10)
    job.start_nodes(1)
    job.run_tool("create")
    job.run_tool("drive", "--operations", 5000, "--history", job.history_directory)
    job.finish_job()
    (path,) = job.history_directory.iterdir()
    layout = struct.Struct("<IIqqqq")
    entries = [list(entry) for entry in layout.iter_unpack(path.read_bytes())]
    final_read = entries[-10]
    final_read[3] = 0 if fault == "stale read" else final_read[3] + 1
    path.write_bytes(b"".join(layout.pack(*entry) for entry in entries))
    check = job.start_tool("check", "--history", job.history_directory)
    check.assert_exit_code(1)
    assert fault in check.read_stderr()


def start_closure_search(cluster, node_count, vertex_count, *options):
    """Return the nodes, their arguments and the sequential result."""
    cluster.program = "closure-search"
    problem = ["--vertices", vertex_count]
    sequential = cluster.run_process("closure-search", "sequential", "--json", *problem)
    nodes = cluster.start_nodes(node_count, *problem, *options, worker_count=8)
    return nodes, json.loads(sequential.read_stdout())["result"]


def wait_for_more_tasks(cluster, task_count):
    target_count = cluster.wait_for_status(lambda _: True, "a status")["task_count"] + task_count
    cluster.wait_for_status(lambda status: status["task_count"] >= target_count, "more committed tasks")


@pytest.mark.sanitizer
def test_claims_and_accumulators_are_exact_through_crashes(cluster):
    nodes, expected = start_closure_search(cluster, 5, 12_000, "--task-duration-us", 10_000)
    for signal_number in [signal.SIGKILL, signal.SIGTERM, signal.SIGKILL, signal.SIGKILL]:
        cluster.wait_for_stable_members(nodes)
        wait_for_more_tasks(cluster, 1000)
        cluster.signal_nodes([nodes.pop(0)], signal_number)
        nodes.append(cluster.start_node(worker_count=8))
    cluster.assert_finished(expected)


def test_set_up_code_takes_effect_once_when_its_node_crashes(cluster):
    options = ["--task-duration-us", 20_000, "--crash-file", cluster.directory / "crash"]
    nodes, expected = start_closure_search(cluster, 7, 3000, *options)
    for index in range(3):
        path = cluster.directory / f"crash{index}"
        pid = int(wait_until(lambda: path.exists() and path.read_text(), f"the set-up after round {index}"))
        cluster.kill_nodes([node for node in nodes if node.pid == pid])
    assert len(cluster.killed_nodes) == 3
    cluster.assert_finished(expected)


def test_objects_are_exact_after_all_nodes_crash(cluster):
    options = ["--task-duration-us", 10_000]
    nodes, expected = start_closure_search(cluster, 3, 4000, *options)
    cluster.wait_for_status(lambda status: status["task_count"] > 1000, "committed tasks")
    cluster.run_tool("snapshot").assert_exit_code(0)
    wait_for_more_tasks(cluster, 100)
    cluster.signal_nodes(nodes, signal.SIGKILL)
    cluster.start_nodes(4, worker_count=8)
    document = cluster.wait_for_result()
    assert (document["result"], document["statistics"]["run_count"]) == (expected, 2)


def test_example_finds_the_published_optimum(cluster):
    process = cluster.run_process("lattice_protein", "run", "--nodes", 3, "--json", "HPHPPHHPHPPHPHHPPHPH")
    result = json.loads(process.read_stdout())["result"]
    assert result["best"]["value"] == 9 and len(set(result["best"]["witness"])) == 20
    assert result["pruned_lengths"]


def test_relocation_check_needs_only_a_seed(cluster):
    job = ObjectJob(cluster)
    nodes = job.start_nodes(5)
    options = ["--seed", nodes[0].get_address(), "--token-file", cluster.job_directory / "token"]
    options += ["--objects", 2000, "--operations", 100_000, "--history", job.history_directory]
    report = job.read_report(cluster.start_process("object-load", "relocate", *options))
    cluster.assert_left(node for node in nodes if node.get_node_id() == report["home"])
    assert job.finish_job()["reply_count"] == report["history"]["reply_count"] >= 100_000
