"""The memory of a node is proportional to the state that it holds, and a node runs within its limits."""

import json
import os
import shutil
import subprocess

import pytest

from processes import BIN_DIRECTORY, get_single_cpu_prefix, poll_condition, wait_until
from scripted_job import select_typed_search, wait_for_blocked_task

pytestmark = pytest.mark.usefixtures("kill_remaining_processes")


def list_object_shards(status):
    return [shard for member in status["nodes"] for shard in member["object_shards"]]


def get_object_bytes(status):
    return sum(shard["memory_bytes"] for shard in list_object_shards(status))


def test_bag_of_one_long_range_needs_little_memory(cluster):
    select_typed_search(cluster, "range_count")
    cluster.command_prefix += get_single_cpu_prefix()
    node = cluster.start_node(2 * 10**9, worker_count=2)

    def is_above_limit():
        try:
            return node.read_peak_memory_mib() > 128
        except (StopIteration, OSError):  # The node has exited.
            return False

    poll_condition(lambda: is_above_limit() or not node.is_running(), 120)
    assert not is_above_limit(), "a bag of 16 bytes takes over 128 MiB"
    assert cluster.wait_for_result()["result"] == 2 * 10**9


def test_chosen_home_of_one_integer_stays_within_its_memory_limit(cluster, start_client):
    limit_mib, state_mib = 64, 72
    cluster.program = "scripted-search"
    nodes = cluster.start_nodes(3, "chosen_home", "--count", state_mib, "--replicas", 2, worker_count=1)
    cluster.wait_for_members(nodes)
    first_home = cluster.start_node(worker_count=0)
    cluster.wait_for_members([*nodes, first_home])
    (cluster.directory / "home").write_text(str(first_home.get_node_id()))
    (cluster.directory / "start").touch()
    wait_for_blocked_task(cluster)
    cluster.wait_for_status(lambda status: get_object_bytes(status) >= state_mib << 20, "the shard's size")
    cluster.remove_nodes([first_home])
    cluster.command_prefix = ["prlimit", f"--rss={limit_mib << 20}"]
    small_node = cluster.start_node(worker_count=0)
    cluster.command_prefix = []
    cluster.wait_for_members([*nodes, small_node])
    start_client().send_request("create", "small", value=1, home=small_node.get_node_id())
    is_above_limit = poll_condition(lambda: small_node.read_peak_memory_mib() > limit_mib, 10)
    assert not is_above_limit, f"the node takes over {limit_mib} MiB"


def test_table_of_set_up_code_keeps_its_size_when_shards_split(cluster):
    """The 64 object shards split from 17 nodes and 2 MiB each on. An entry is documented as 40 bytes."""
    entry_count = 4_000_000
    cluster.program = "scripted-search"
    arguments = ["table", "--count", entry_count, "--replicas", 1]
    nodes = cluster.start_nodes(1, *arguments, worker_count=1)
    (cluster.directory / "start").touch()
    wait_for_blocked_task(cluster)
    cluster.wait_for_members(nodes + cluster.start_nodes(16, worker_count=0))
    cluster.wait_for_status(lambda status: len(list_object_shards(status)) >= 128, "the split of all shards")

    def get_entry_size():
        return get_object_bytes(cluster.wait_for_members(cluster.nodes)) / entry_count

    has_grown = poll_condition(lambda: get_entry_size() > 120, 3)
    assert not has_grown, f"an entry takes {get_entry_size():.0f} bytes"


def start_fallible_add(cluster, failing_indices):
    """Return three nodes, of which the first is the home of an `add` that those at `failing_indices` fail."""
    cluster.program = "scripted-search"
    for index in range(3):
        cluster.command_prefix = ["env", "FAIL_ALLOCATION=1"] if index in failing_indices else []
        cluster.start_node("fallible_add", "--count", 1, worker_count=1)
        cluster.wait_for_members(cluster.nodes)
    assert cluster.nodes[0].get_node_id() == 1
    cluster.wait_for_stable_members(cluster.nodes)
    (cluster.directory / "start").touch()
    return cluster.nodes


def test_add_that_no_replica_can_allocate_fails_the_job(cluster):
    start_fallible_add(cluster, {0, 1, 2})
    document = cluster.wait_for_result()
    assert document["state"] == "failed" and "std::bad_alloc" in document["error"]


def test_backup_that_alone_cannot_allocate_an_add_exits(cluster, start_client):
    home, backup, failing_backup = start_fallible_add(cluster, {2})
    failing_backup.assert_exit_code(1)
    cluster.wait_for_stable_members([home, backup])
    cluster.remove_nodes([home])
    assert start_client().run_operation("read", "sum") == {"sum": 1}
    (cluster.directory / "release").touch()
    assert cluster.wait_for_result()["result"] == 1


def test_reads_of_many_names_end_no_node_with_a_data_limit(cluster):
    """The reads raise the resident memory to 50 MiB."""
    limit_options = [f"--data={128 << 20}", f"--stack={8 << 20}", "--core=0"]
    cluster.command_prefix = ["prlimit", *limit_options, *get_single_cpu_prefix()]
    node = cluster.start_node("threads", "--count", 0, worker_count=1, program="scripted-search")
    (cluster.directory / "start").touch()
    wait_for_blocked_task(cluster)
    request_path = cluster.directory / "requests"
    requests = ({"id": index, "op": "read", "name": f"name-{index}"} for index in range(200_000))
    request_path.write_text("".join(json.dumps(request) + "\n" for request in requests))
    command = [BIN_DIRECTORY / "lifeline", "client", "--job-dir", cluster.job_directory]
    with request_path.open() as request_file:
        client = subprocess.Popen(command, stdin=request_file, stdout=subprocess.DEVNULL)
    try:
        wait_until(lambda: client.poll() is not None or not node.is_running(), "an exit", timeout_s=180)
    finally:
        client.kill()
        client.wait()
    if client.returncode != 0:
        node.wait_for_exit()
    assert node.is_running(), f"the node has exited: {node.read_stderr()}"


@pytest.mark.skipif(os.geteuid() != 0, reason="a limit of threads for one process needs an unused user id")
def test_nodes_with_a_thread_limit_report_the_result(cluster):
    """A node of 4 workers needs about 17 threads, and starts up to 60 more while tasks wait for the table."""
    task_count = 50_000
    cluster.directory.chmod(0o777)
    cluster.program = shutil.copy(BIN_DIRECTORY / "shared-state-search", cluster.directory)
    token_path = cluster.directory / "token"
    token_path.write_text(os.urandom(32).hex())
    token_path.chmod(0o644)
    for index in range(3):
        user_id = 1_000_000 + 3 * os.getpid() + index
        cluster.command_prefix = ["prlimit", "--nproc=40", "setpriv"]
        cluster.command_prefix += [f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]
        arguments = ["--job-dir", f"job-{index}", "--token-file", token_path, "--join-timeout-s", 10]
        arguments += ["--seed", cluster.nodes[0].get_address()] if index else []
        arguments += ["--task-count", task_count, "--value-size", 8, "--key-count", task_count]
        cluster.start_node(*arguments, "--sleep-us", 500, worker_count=4)
    founder = cluster.nodes[0]
    poll_condition(lambda: not founder.is_running(), 60)
    assert founder.get_exit_code() == 0, founder.read_stderr()
    assert founder.read_stdout().strip() == str(task_count)
