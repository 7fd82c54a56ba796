"""Nodes bound their queues, and a task that exhausts the memory of node after node fails the job."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest

from processes import poll_condition, wait_until

LIMIT_MIB = 200


@pytest.fixture(name="trigger_path")
def select_faulty_search(cluster):
    cluster.program = "lifeline-faulty-search"
    return cluster.directory / "trigger"


def start_limited_nodes(cluster, node_count, trigger_path, *arguments, limit_mib=LIMIT_MIB):
    cluster.command_prefix = ["prlimit", f"--rss={limit_mib << 20}"]
    return cluster.start_nodes(node_count, "allocate", trigger_path, *arguments)


def kill_node_above_limit(cluster):
    """Act as the OOM killer. Return the killed node, or None if the job ends first."""

    def find_node():
        for node in filter(lambda node: node.is_running(), cluster.nodes):
            with contextlib.suppress(StopIteration, OSError):  # The node has just exited.
                if node.read_peak_memory_mib() > LIMIT_MIB:
                    return node
        return None

    wait_until(lambda: find_node() or cluster.has_ended(), "a node above its memory limit")
    if node := find_node():
        node.send_signal(signal.SIGKILL)
        node.wait_for_exit()
    return node


@pytest.mark.parametrize("node_count, has_shared_directory", [(1, True), (8, True), (8, False)])
def test_task_that_exhausts_the_memory_of_each_node_fails_the_job(
    cluster, trigger_path, node_count, has_shared_directory
):
    (founder,) = start_limited_nodes(cluster, 1, trigger_path, "--workers", int(node_count == 1))
    seed_arguments = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]

    def start_node():
        arguments = ["--job-dir", cluster.directory / f"private-{len(cluster.nodes)}", *seed_arguments]
        start_limited_nodes(cluster, 1, trigger_path, *([] if has_shared_directory else arguments))

    for _ in range(node_count - 1):
        start_node()
    cluster.wait_for_stable_members(cluster.nodes)
    trigger_path.touch()
    for _ in range(3):
        assert kill_node_above_limit(cluster)
        start_node()
    assert not kill_node_above_limit(cluster)
    error = cluster.read_result()["error"]
    assert error.startswith("task_crashed") and "out of memory" in error
    cluster.kill_processes()


def test_kills_after_the_end_of_an_alert_do_not_fail_the_job(cluster, trigger_path):
    """Each node comes within 44 MiB of its limit, and stops growing."""
    trigger_path.touch()
    for _ in range(3):
        (node,) = start_limited_nodes(cluster, 1, trigger_path, limit_mib=300)
        wait_until(lambda: node.read_peak_memory_mib() > 256, "the allocation")
        node.wait_for_event("memory_alert_ended")
        wait_until(lambda: not list(cluster.job_directory.glob("run-*/memory-alert-*")), "no alert file")
        cluster.kill_nodes([node])
    trigger_path.unlink()
    trigger_path.mkdir()
    cluster.start_node().assert_exit_code(0)


@pytest.mark.parametrize("kill_count, exit_code", [(3, 0), (8, 1)])
def test_unrelated_kills_during_memory_alerts_do_not_fail_the_job(
    cluster, trigger_path, kill_count, exit_code
):
    """Each node would stop growing below its limit. Eight kills are no coincidence."""
    trigger_path.touch()
    for run_number in range(1, kill_count + 1):
        (node,) = start_limited_nodes(cluster, 1, trigger_path, "--lease-ms", 500, limit_mib=300)
        wait_until(lambda: node.read_peak_memory_mib() > 256, "the allocation")
        node.send_signal(signal.SIGSTOP)
        has_alert = any(cluster.job_directory.glob(f"run-{run_number}/memory-alert-*"))
        cluster.kill_nodes([node])
        if not has_alert:
            pytest.skip("on a loaded host, the node has grown too slowly for an alert")
    trigger_path.unlink()
    trigger_path.mkdir()
    cluster.start_node().assert_exit_code(exit_code)
    error = cluster.read_result().get("error", "")
    assert (error.startswith("task_crashed") and "out of memory" in error) == (exit_code == 1), error


def test_pauses_at_the_memory_limit_do_not_fail_the_job(cluster, trigger_path):
    """Each worker's node is evicted during its alert, and returns."""
    storage_nodes = cluster.start_nodes(3, "allocate", trigger_path, worker_count=0)
    cluster.wait_for_stable_members(storage_nodes)
    trigger_path.touch()
    for _ in range(3):
        (node,) = start_limited_nodes(cluster, 1, trigger_path)
        wait_until(lambda: node.read_peak_memory_mib() > LIMIT_MIB + 20, "the allocation")
        node.send_signal(signal.SIGSTOP)
        cluster.wait_for_members(storage_nodes)
        node.send_signal(signal.SIGCONT)
        cluster.wait_for_members([*storage_nodes, node])
        cluster.remove_nodes([node])
    trigger_path.unlink()
    trigger_path.mkdir()
    cluster.command_prefix = []
    cluster.start_node()
    assert cluster.wait_for_result()["state"] == "finished"


def test_alerts_of_live_processes_do_not_fail_the_next_run(cluster, trigger_path):
    """Three runs end with a node that is paused during its alert, and that is never killed."""
    trigger_path.touch()
    options = ["--lease-ms", 200, "--recovery-timeout-s", 0.2]
    for run_number in (1, 2, 3):
        (node,) = start_limited_nodes(cluster, 1, trigger_path, *options)
        wait_until(lambda: list(cluster.job_directory.glob(f"run-{run_number}/memory-alert-*")), "an alert")
        node.send_signal(signal.SIGSTOP)
    trigger_path.unlink()
    trigger_path.mkdir()
    cluster.command_prefix = []
    cluster.start_node(*options).assert_exit_code(0)
    assert len(list(cluster.job_directory.glob("run-*/memory-alert-*"))) == 3
    cluster.kill_processes()


@pytest.fixture(name="memory_group")
def create_memory_group(cluster):
    """Yield a new control group with a limit, below the test's own group, whose limits still apply."""
    lines = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    own_paths = {controllers: path for _, controllers, path in lines}
    if "memory" in own_paths:
        parent, limit_name = "memory" + own_paths["memory"], "memory.limit_in_bytes"
        swap_limit = ("memory.memsw.limit_in_bytes", LIMIT_MIB << 20)
    else:
        parent, limit_name, swap_limit = own_paths.get("", "/"), "memory.max", ("memory.swap.max", 0)
    group = Path(f"/sys/fs/cgroup/{parent}/lifeline-test-{os.getpid()}")
    if os.geteuid() != 0:
        pytest.skip("a memory control group needs root")
    try:
        group.mkdir()
    except OSError as error:
        pytest.skip(f"cannot create a memory control group: {error}")
    try:
        if not (group / limit_name).exists():
            pytest.skip(f"the memory controller is not enabled for the children of {group.parent}")
        (group / limit_name).write_text(str(LIMIT_MIB << 20))
        if (group / swap_limit[0]).exists():
            (group / swap_limit[0]).write_text(str(swap_limit[1]))
        yield group
    finally:
        cluster.kill_processes()
        group.rmdir()


def test_kills_by_the_kernel_for_lack_of_memory_fail_the_job(cluster, trigger_path, memory_group):
    cluster.command_prefix = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', memory_group / "cgroup.procs"]
    trigger_path.touch()
    for _ in range(3):
        node = cluster.start_node("allocate", trigger_path)
        node.assert_exit_code(-signal.SIGKILL)
        assert node.read_events("memory_alert")
    cluster.start_node().assert_exit_code(1)
    error = cluster.read_result()["error"]
    assert error.startswith("task_crashed") and "out of memory" in error


def test_proposals_wait_in_bounded_memory_while_a_replica_is_paused(cluster, trigger_path):
    (worker,) = cluster.start_busy_nodes(1, "propose", trigger_path, "--lease-ms", 60_000)
    replicas = cluster.start_nodes(2, worker_count=0)
    cluster.wait_for_stable_members([worker, *replicas])
    cluster.signal_nodes(replicas, signal.SIGSTOP)
    trigger_path.mkdir()
    time.sleep(3)
    assert not trigger_path.with_suffix(".proposed").exists()
    assert worker.read_peak_memory_mib() < 100
    cluster.signal_nodes(replicas, signal.SIGCONT)
    assert cluster.wait_for_result()["state"] == "finished"
    assert trigger_path.with_suffix(".proposed").exists()


@pytest.mark.parametrize("large_node_count", [1, 3])
def test_small_joiners_get_only_the_replicas_that_fit(cluster, large_node_count):
    cluster.program = "shared-state-search"
    arguments = ["--value-size", 100_000, "--key-count", 3000, "--sleep-us", 5000]
    large_nodes = cluster.start_busy_nodes(large_node_count, *arguments)
    cluster.wait_for_status(
        lambda status: sum(node["object_count"] for node in status["nodes"]) == 3000, "a table of 300 MB"
    )
    cluster.command_prefix = ["prlimit", f"--rss={100 << 20}"]
    small_nodes = cluster.start_busy_nodes(3)
    time.sleep(3)
    status = cluster.wait_for_members(large_nodes + small_nodes)
    assert status["tolerated_crash_count"] == large_node_count - 1
    assert max(node.read_peak_memory_mib() for node in small_nodes) < 100
    cluster.kill_processes()


def test_nodes_with_a_data_limit_tolerate_crashes_and_resume(cluster):
    cluster.program = "shared-state-search"
    cluster.command_prefix = ["prlimit", f"--data={160 << 20}", f"--stack={8 << 20}"]
    for _ in range(2):
        arguments = ["--value-size", 1000, "--key-count", 1000, "--sleep-us", 5000]
        nodes = cluster.start_busy_nodes(3, *arguments, worker_count=1)
        cluster.wait_for_stable_members(nodes)
        cluster.signal_nodes(nodes[:1], signal.SIGINT)
        for node in nodes:
            node.assert_exit_code(75)


@pytest.mark.parametrize("resource, limit_mib", [("data", 192), ("as", 448)])
def test_joiners_with_a_mapping_limit_get_only_the_replicas_that_fit(cluster, resource, limit_mib):
    cluster.program = "shared-state-search"
    cluster.start_busy_nodes(1, "--value-size", 100_000, "--key-count", 3000, "--sleep-us", 5000)
    cluster.wait_for_status(lambda status: status["nodes"][0]["object_count"] == 3000, "a table of 300 MB")
    cluster.command_prefix = ["prlimit", f"--{resource}={limit_mib << 20}", f"--stack={8 << 20}", "--core=0"]
    joiners = cluster.start_nodes(2, worker_count=2)
    errors = poll_condition(lambda: [node.read_stderr() for node in joiners if not node.is_running()], 10)
    assert not errors
    cluster.kill_processes()


def test_snapshot_of_half_of_the_data_limit_resumes(cluster):
    """The first node has no data limit, so that the snapshot records the memory of the machine."""
    cluster.program = "shared-state-search"
    for limit_options in [], [f"--data={384 << 20}"]:
        cluster.command_prefix = ["prlimit", f"--stack={1 << 20}", *limit_options]
        arguments = ["--value-size", 100_000, "--key-count", 1800, "--sleep-us", 2000]
        (node,) = cluster.start_busy_nodes(1, *arguments, worker_count=1)
        cluster.wait_for_status(lambda status: status["nodes"][0]["object_count"] == 1800, "the table")
        cluster.signal_nodes([node], signal.SIGINT)
        node.assert_exit_code(75)


def test_long_report_under_a_data_limit_prevents_no_final_snapshot(cluster):
    """The stacks of the workers take half of the limit."""
    cluster.program = "typed-searches"
    limit_options = [f"--data={512 << 20}", f"--stack={8 << 20}"]
    cluster.command_prefix = ["env", "SEARCH_NAME=blocked_report", "prlimit", *limit_options]
    node = cluster.start_node("--default-problem", worker_count=32)
    wait_until((cluster.directory / "reporting").exists, "the call of `report`")
    cluster.signal_nodes([node], signal.SIGTERM)
    node.assert_exit_code(75)
    assert "before a final snapshot was saved" not in node.read_stderr()


def test_small_nodes_that_die_of_their_replicas_do_not_fail_the_job(cluster):
    """With this lease, placement learns the sizes too late. The test acts as the OOM killer."""
    cluster.program = "shared-state-search"
    arguments = ["--value-size", 1_000_000, "--key-count", 400, "--sleep-us", 5000, "--lease-ms", 60_000]
    large_nodes = cluster.start_nodes(1, *arguments, worker_count=0)
    cluster.wait_for_members(large_nodes)
    large_nodes += cluster.start_nodes(2, worker_count=0)
    cluster.wait_for_stable_members(large_nodes)
    cluster.command_prefix = ["prlimit", f"--rss={100 << 20}"]
    small_nodes = cluster.start_nodes(3, worker_count=0)
    cluster.command_prefix = []
    cluster.wait_for_stable_members(large_nodes + small_nodes)
    large_nodes.append(cluster.start_node())
    wait_until(lambda: all(node.read_peak_memory_mib() > 100 for node in small_nodes), "the memory limits")
    while small_nodes:
        cluster.kill_nodes([small_nodes.pop()])
        cluster.wait_for_stable_members(large_nodes + small_nodes)
    assert not any(node.read_events("memory_alert") for node in cluster.nodes)
    cluster.kill_processes()


def test_state_that_outgrows_every_node_fails_the_job_after_three_runs(cluster):
    cluster.program = "shared-state-search"
    cluster.command_prefix = ["prlimit", f"--rss={LIMIT_MIB << 20}"]
    for _ in range(3):
        node = cluster.start_node("--value-size", 100_000, "--key-count", 10**6, "--sleep-us", 1000)
        assert kill_node_above_limit(cluster) is node
        assert node.read_events("replica_alert") and not node.read_events("memory_alert")
    cluster.start_node().assert_exit_code(1)
    assert cluster.read_result()["error"].startswith("out_of_memory")
